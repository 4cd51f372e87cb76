package dev.allot.exec.isolation;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;

import dev.allot.exec.account.EtcMirror;
import dev.allot.exec.account.LaneNames;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.CellFiles;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives running tasks new copies of the lists of accounts, as the kernel unmounts theirs when
 * {@code useradd} replaces the host's. See {@link LaneNames}.
 */
public final class NameKeeper implements AutoCloseable {
  private static final String LOSS = "running tasks may lose their names when accounts change: ";

  private record Named(long firstPid, UnixAccount lane) {}

  private final Zygote zygote;
  private final Log log;
  private final Map<CellFiles, Named> running = new ConcurrentHashMap<>();
  private final AtomicLong changes = new AtomicLong();
  private @Nullable WatchService watch;
  private @Nullable EtcMirror mirror;

  public NameKeeper(Zygote zygote, Log log) {
    this.zygote = zygote;
    this.log = log;
  }

  /** Comes before the first cell, with a folder for its own files. */
  public void start(Path folder) {
    try {
      WatchService started = EtcMirror.ETC.getFileSystem().newWatchService();
      watch = started;
      EtcMirror.ETC.register(started, ENTRY_CREATE, ENTRY_DELETE);
      mirror = EtcMirror.isNeeded() ? new EtcMirror(folder) : null;
      Thread.ofPlatform().daemon().name("allot-names").start(() -> follow(started));
    } catch (IOException e) {
      log.say(LOSS + e);
    }
  }

  /** Adds the calls that every new cell makes, whomever it will serve. */
  public void setUp(CallList list, CellFiles cell) throws IOException {
    if (mirror != null) {
      mirror.offer(list, cell);
    }
  }

  /** As {@link LaneNames#tellCell}, for a cell's first task. */
  public List<Stamp> tellCell(CallList list, UnixAccount lane, CellFiles cell) throws IOException {
    if (mirror != null) {
      EtcMirror.adopt(list, cell);
    }
    return LaneNames.tellCell(list, lane, cell);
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
    refreshMirror();
    Named named = new Named(firstPid, lane);
    running.put(cell, named);
    if (changes.get() != checkedAt) {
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
        boolean accounts =
            key.pollEvents().stream().anyMatch(event -> concernsAccounts(event.context()));
        refreshMirror();
        if (accounts) {
          changes.incrementAndGet();
          running.forEach(this::renew);
        }
        key.reset();
      }
    } catch (ClosedWatchServiceException | InterruptedException _) {
      // The peer stops.
    }
  }

  private void refreshMirror() {
    try {
      if (mirror != null) {
        mirror.refresh();
      }
    } catch (IOException e) {
      log.sayRarely("etc", "tasks may not see what is new in /etc: " + e);
    }
  }

  /** An event without a name says that some were dropped. */
  private static boolean concernsAccounts(@Nullable Object name) {
    return !(name instanceof Path file) || LaneNames.LISTS.contains(EtcMirror.ETC.resolve(file));
  }

  /** The cell's first process is waiting for its task, so another one enters the cell's mounts. */
  private void renew(CellFiles cell, Named named) {
    try (Proxy visitor = zygote.fork(0)) {
      CallList list = new CallList();
      Namespaces.join(list, named.firstPid());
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
