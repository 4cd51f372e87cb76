package dev.allot.exec.account;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;

import dev.allot.exec.cell.CellFiles;
import dev.allot.exec.cell.Zygote;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives running tasks new copies of the lists of accounts, as the kernel unmounts theirs when
 * {@code useradd} replaces the host's. See {@link LaneNames}.
 */
public final class NameKeeper implements AutoCloseable {
  private static final Path FOLDER = Path.of("/etc");
  private static final String LOSS = "running tasks may lose their names when accounts change: ";

  private record Named(long firstPid, UnixAccount lane) {}

  private final Zygote zygote;
  private final Log log;
  private final Map<CellFiles, Named> running = new ConcurrentHashMap<>();
  private final AtomicLong changes = new AtomicLong();
  private final AtomicBoolean rehearsed = new AtomicBoolean();
  private @Nullable WatchService watch;

  public NameKeeper(Zygote zygote, Log log) {
    this.zygote = zygote;
    this.log = log;
  }

  public void start() {
    try {
      WatchService started = FOLDER.getFileSystem().newWatchService();
      watch = started;
      FOLDER.register(started, ENTRY_CREATE);
      Thread.ofPlatform().daemon().name("allot-names").start(() -> follow(started));
    } catch (IOException e) {
      log.say(LOSS + e);
    }
  }

  /** How many changes it has seen. */
  public long changes() {
    return changes.get();
  }

  /**
   * Keeps the name for a task that is about to start.
   *
   * @param checkedAt the count of {@link #changes} from before the cell's copies were last checked
   */
  public void add(CellFiles cell, long firstPid, UnixAccount lane, long checkedAt) {
    Named named = new Named(firstPid, lane);
    running.put(cell, named);
    // Tasks have no name while this is done, and the first time takes three times as long.
    if (changes.get() != checkedAt || !rehearsed.getAndSet(true)) {
      renew(cell, named);
    }
  }

  public void remove(CellFiles cell) {
    running.remove(cell);
  }

  private void follow(WatchService events) {
    try {
      while (true) {
        WatchKey key = events.take();
        if (key.pollEvents().stream().anyMatch(event -> concernsAccounts(event.context()))) {
          changes.incrementAndGet();
          for (Map.Entry<CellFiles, Named> cell : running.entrySet()) {
            renew(cell.getKey(), cell.getValue());
          }
        }
        key.reset();
      }
    } catch (ClosedWatchServiceException | InterruptedException _) {
      // The peer stops.
    }
  }

  /** An event without a name says that some were dropped. */
  private static boolean concernsAccounts(@Nullable Object name) {
    return !(name instanceof Path file) || LaneNames.LISTS.contains(FOLDER.resolve(file));
  }

  /** The cell's first process is waiting for its task, so another one enters the cell's mounts. */
  private void renew(CellFiles cell, Named named) {
    try (Proxy visitor = zygote.fork(0)) {
      CallList list = new CallList();
      list.open(list.text("/proc/" + named.firstPid() + "/ns/mnt"), Linux.O_RDONLY).require("open");
      list.call(Syscall.SETNS, CallList.FIRST_FREE).require("setns");
      LaneNames.mountCopies(list, named.lane(), cell);
      list.end();
      var _ = visitor.run(list);
    } catch (IOException e) {
      if (running.containsKey(cell)) {
        log.sayRarely("names", LOSS + e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (watch != null) {
      watch.close();
    }
  }
}
