package dev.allot.node.exec;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;

import dev.allot.node.exec.linux.Account;
import dev.allot.node.exec.linux.CallList;
import dev.allot.node.exec.linux.Linux;
import dev.allot.node.exec.linux.Proxy;
import dev.allot.node.exec.linux.Syscall;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives running tasks new copies of the lists of accounts, as the kernel unmounts theirs when
 * {@code useradd} replaces the host's. See {@link LaneNames}.
 */
final class NameKeeper implements AutoCloseable {
  private static final Path FOLDER = Path.of("/etc");
  private static final String LOSS = "running tasks may lose their names when accounts change: ";

  private record Named(long firstPid, Account lane) {}

  private final Zygote zygote;
  private final Log log;
  private final Map<CellFiles, Named> running = new ConcurrentHashMap<>();
  private @Nullable WatchService watch;

  NameKeeper(Zygote zygote, Log log) {
    this.zygote = zygote;
    this.log = log;
  }

  void start() {
    try {
      WatchService started = FOLDER.getFileSystem().newWatchService();
      watch = started;
      FOLDER.register(started, ENTRY_CREATE);
      Thread.ofPlatform().daemon().name("allot-names").start(() -> follow(started));
    } catch (IOException e) {
      log.say(LOSS + e);
    }
  }

  void add(CellFiles cell, long firstPid, Account lane) {
    running.put(cell, new Named(firstPid, lane));
  }

  void remove(CellFiles cell) {
    running.remove(cell);
  }

  private void follow(WatchService changes) {
    try {
      while (true) {
        WatchKey key = changes.take();
        if (key.pollEvents().stream().anyMatch(event -> concernsAccounts(event.context()))) {
          running.forEach(this::renew);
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
