package dev.allot.exec.cell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A task's main process that stays in its cell, frozen, to fork the next task of its kind. It is
 * the user's own program, so the peer takes only an exit code on its word. See
 * journal/warm-interpreters.md, and docs/fork-servers.md for the protocol.
 */
public final class ForkServer {
  /** Tells the program which descriptor its connection is. */
  public static final Map<String, String> VARIABLES =
      Map.of("ALLOT_FORK_SERVER", Integer.toString(CallList.CONNECTION));

  /** What the cell's first process keeps open, above its cgroups. */
  public static final int PEERS_END = 24;

  private static final int SERVERS_END = PEERS_END + 1;
  private static final int FREEZER = PEERS_END + 2;

  /** A server cannot see every change of its host, such as a new C library. */
  private static final Duration LONGEST_LIFE = Duration.ofMinutes(10);

  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;

  /** What tasks of one {@link CellPool.Tenant} must share, to be forked from one server. */
  public record Kind(
      String name,
      String program,
      Map<String, String> env,
      @Nullable String cwd,
      int slots,
      CellGroups.Limits limits) {}

  private final Kind kind;
  private final CellGroups groups;
  private final CellProcesses processes;
  private final Descriptor connection;
  private final long sinceNanos = System.nanoTime();
  private long pidInCell;
  private long pidOnHost;

  /** Prepares a cell whose next task starts the server. */
  ForkServer(Kind kind, Proxy first, CellGroups groups, CellProcesses processes)
      throws IOException {
    this.kind = kind;
    this.groups = groups;
    this.processes = processes;
    Descriptor.Pair ends = Descriptor.connection();
    connection = ends.near();
    try (Descriptor far = ends.far();
        Descriptor freezer = groups.openFreezer()) {
      var _ = first.run(keepDescriptors(), connection, far, freezer);
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private static CallList keepDescriptors() {
    CallList list = new CallList();
    int[] kept = {PEERS_END, SERVERS_END, FREEZER};
    list.receive(kept.length);
    for (int received = 0; received < kept.length; received++) {
      list.call(Syscall.DUP3, received, kept[received], Linux.O_CLOEXEC).require("dup3");
      list.call(Syscall.CLOSE, received);
    }
    // A report then wakes the first process as the end of a child does.
    CallList.Call pid = list.call(Syscall.GETPID);
    list.call(Syscall.FCNTL, PEERS_END, F_SETOWN).argumentFrom(2, pid.result()).require("fcntl");
    list.call(Syscall.FCNTL, PEERS_END, F_SETSIG, Linux.SIGCHLD).require("fcntl");
    list.call(Syscall.FCNTL, PEERS_END, F_SETFL, O_ASYNC | Linux.O_NONBLOCK).require("fcntl");
    list.end();
    return list;
  }

  /** Adds the calls by which the server's process takes its connection, and loses the rest. */
  public static void takeConnection(CallList list) {
    list.call(Syscall.DUP3, SERVERS_END, CallList.CONNECTION).require("dup3");
    for (int kept : new int[] {PEERS_END, SERVERS_END, FREEZER}) {
      list.call(Syscall.CLOSE, kept);
    }
  }

  /** Adds the call by which the first process lets the connection end with the server. */
  public static void dropServersEnd(CallList list) {
    list.call(Syscall.CLOSE, SERVERS_END);
  }

  /** Adds the calls that take a report once all of it has come, in however many writes. */
  static CallList.Call readReport(CallList list, int into, CallList.Label whole) {
    CallList.Label partial = new CallList.Label();
    list.peek(PEERS_END, Long.BYTES).comparedWith(list.words(Long.BYTES)).ifLess(partial);
    CallList.Call read = list.call(Syscall.READ, PEERS_END, into, Long.BYTES).ifGreater(whole);
    list.mark(partial);
    return read;
  }

  /** The first process does this as it reads its clock, so the cell runs only while it is timed. */
  public static CallList.Call setFrozen(CallList list, boolean frozen) {
    return list.call(Syscall.PWRITE64, FREEZER, list.text(frozen ? "1" : "0"), 1);
  }

  Kind kind() {
    return kind;
  }

  /** 0 until it has served a task. */
  public long pidInCell() {
    return pidInCell;
  }

  public void hasServed(long pid) {
    pidInCell = pid;
  }

  CellGroups groups() {
    return groups;
  }

  /** Leaves the next task for it to find when it is thawed. */
  public void send(String request, List<Descriptor> streams) throws IOException {
    try {
      connection.write(ByteBuffer.wrap(request.getBytes(UTF_8)));
      connection.pass(streams);
    } catch (IOException _) {
      // It has shut its connection or never reads it, which must not count against the peer.
      processes.killAllBut(List.of());
    }
  }

  /** Whether its last task left only itself, with no other thread and no other open file. */
  public boolean isAtRest() throws IOException {
    if (groups.threads() != 1) {
      return false;
    }
    if (pidOnHost == 0) {
      pidOnHost = processes.list().stream().findFirst().orElse(0L);
    }
    return ProcessTree.entries(pidOnHost, "fd").size() == 1 && canServe();
  }

  /** False once it has ended, said more than it should, or grown old. */
  boolean canServe() {
    try {
      return System.nanoTime() - sinceNanos < LONGEST_LIFE.toNanos()
          && Descriptor.poll(0, connection) == 0;
    } catch (IOException _) {
      return false;
    }
  }

  void close() {
    connection.close();
  }
}
