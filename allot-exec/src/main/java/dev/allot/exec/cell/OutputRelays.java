package dev.allot.exec.cell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.WholeWrites;
import dev.allot.spec.ProcessSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a pipe between a task and each of its output files, since a command that opened /dev/stderr
 * would otherwise empty the file. A process of the task's own copies the pipe, so that the copy has
 * no privilege, stands still with the task, and goes on while the peer is stopped.
 */
public final class OutputRelays {
  private static final String FAILURE = "allot could not write all of its output to ";
  private static final int CLONE_PARENT = 0x8000;
  private static final int F_SETFL = 4;
  private static final int F_SETPIPE_SZ = 1031;
  private static final int F_GETPIPE_SZ = 1032;
  private static final int SEEK_CUR = 1;
  private static final int POLLIN = 1;

  /** The longest write that stays whole beside other tasks' writes. */
  private static final int BUFFER_BYTES = 64 << 10;

  /** A pipe in packet mode cuts each write into pages, so a shorter packet ends one. */
  private static final int PAGE_BYTES = 4 << 10;

  /** How long the rest of a write is awaited, which may have ended with a whole page. */
  private static final int PATIENCE_SECONDS = 1;

  private static final int TO_PEER = CallList.CONNECTION;

  /** A relay's descriptor of the task's main process. */
  private static final int OF_MAIN = TO_PEER + 1;

  private static final int TIMER = OF_MAIN + 1;
  private static final long BLOCKS_AGAIN_NANOS = 100_000_000;

  private final CallList list;
  private final BiConsumer<CallList.Call, String> needed;
  private final boolean appends;
  private final int buffer;
  private final List<CallList.Call> forks = new ArrayList<>();

  /** A relay that fails says so on the descriptor {@link #TO_PEER}. */
  public OutputRelays(boolean appends, CallList list, BiConsumer<CallList.Call, String> needed) {
    this.list = list;
    this.needed = needed;
    this.appends = appends;
    buffer = list.words(new long[(appends ? 2 : 1) * BUFFER_BYTES / Long.BYTES]);
  }

  /**
   * Must come before a file takes the place of a stream. The peer's pipe for such a stream is idle,
   * so it can carry a failure.
   */
  static OutputRelays of(
      ProcessSpec process, CallList list, BiConsumer<CallList.Call, String> needed) {
    int idle = process.stdout() != null ? 1 : 2;
    list.call(Syscall.DUP3, idle, TO_PEER, Linux.O_CLOEXEC).require("dup3");
    return new OutputRelays(process.appends(), list, needed);
  }

  /** A device or a named pipe cannot be emptied, so the task keeps that itself. */
  public void interpose(int stream, String file) {
    CallList.Label relay = new CallList.Label();
    CallList.Label done = new CallList.Label();
    var _ = OutputFiles.unlessRegular(list, stream, list.text(""), OutputFiles.AT_EMPTY_PATH, done);
    int reading = list.words(0, 0);
    int writing = reading + Integer.BYTES;
    String purpose = "start the process that writes " + file;
    needed.accept(list.call(Syscall.PIPE2, reading, Linux.O_CLOEXEC), purpose);
    list.call(Syscall.FCNTL, 0, F_SETFL, pipeFlags()).argumentFrom(0, writing);
    int pid = list.call(Syscall.GETPID).result();
    CallList.Call main = list.call(Syscall.PIDFD_OPEN).argumentFrom(0, pid);
    needed.accept(main, purpose);
    // As a child of the command, it would hang one that waits for all its children.
    forks.add(list.call(Syscall.CLONE, CLONE_PARENT | Linux.SIGCHLD).ifEqual(relay));
    needed.accept(forks.getLast(), purpose);
    list.call(Syscall.DUP3, 0, stream)
        .argumentFrom(0, writing)
        .require("dup3")
        .ifEqual(done)
        .ifGreater(done);

    list.mark(relay);
    list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-output"));
    list.call(Syscall.DUP3, 0, 0).argumentFrom(0, reading);
    list.call(Syscall.DUP3, 0, writingEnd(stream)).argumentFrom(0, writing);
    list.call(Syscall.DUP3, 0, OF_MAIN).argumentFrom(0, main.result());
    list.call(Syscall.CLOSE_RANGE, OF_MAIN + 1, Integer.MAX_VALUE);
    addCopy(stream, file);
    list.mark(done);
  }

  private int pipeFlags() {
    return appends ? Architecture.HOST.direct() : 0;
  }

  /** Where a relay keeps the task's end of its pipe, which is in the other stream's place. */
  private static int writingEnd(int stream) {
    return 3 - stream;
  }

  /**
   * Node.js makes a pipe non-blocking, and the task's other processes would then fail when it is
   * full. Nothing tells of that, so this undoes it whenever bytes come, and by a timer. The pipe
   * cannot end while the relay has the task's end too, so it lets go when the main process has
   * ended.
   *
   * @param onEmpty adds the calls for when the pipe is found empty
   */
  private void awaitBytes(int stream, Runnable onEmpty) {
    CallList.Label again = new CallList.Label();
    CallList.Label ready = new CallList.Label();
    int now = list.words(0, 0);
    int all = list.integers(0, POLLIN, OF_MAIN, POLLIN, TIMER, POLLIN);
    list.mark(again);
    list.call(Syscall.FCNTL, writingEnd(stream), F_SETFL, pipeFlags()).ifLess(ready);
    list.call(Syscall.PPOLL, all, 1, now).ifGreater(ready);
    onEmpty.run();
    list.call(Syscall.TIMERFD_SETTIME, TIMER, 0, list.words(0, 0, 0, BLOCKS_AGAIN_NANOS));
    list.call(Syscall.PPOLL, all, 3);
    list.call(Syscall.PPOLL, all + Long.BYTES, 1, now).ifEqual(again);
    list.call(Syscall.CLOSE, writingEnd(stream));
    list.mark(ready);
  }

  private void addCopy(int stream, String file) {
    CallList.Label ended = new CallList.Label();
    CallList.Label failed = new CallList.Label();
    CallList.Label exit = new CallList.Label();
    int timer = list.call(Syscall.TIMERFD_CREATE, Linux.CLOCK_MONOTONIC).ifLess(failed).result();
    list.call(Syscall.DUP3, 0, TIMER).argumentFrom(0, timer);
    if (appends) {
      copyWholeWrites(stream, failed);
    } else {
      CallList.Label more = new CallList.Label();
      list.mark(more);
      awaitBytes(stream, () -> {});
      CallList.Call read =
          list.call(Syscall.READ, 0, buffer, BUFFER_BYTES).ifLess(failed).ifEqual(ended);
      write(stream, read, failed);
      list.zero().then(more);
    }
    list.mark(ended);
    // NFS may tell of a failed write only now.
    list.call(Syscall.CLOSE, stream).ifEqual(exit);
    list.mark(failed);
    String line = FAILURE + file + "\n";
    list.call(Syscall.WRITE, TO_PEER, list.text(line), line.getBytes(UTF_8).length);
    list.mark(exit);
    list.call(Syscall.EXIT_GROUP, 0);
  }

  /**
   * A full pipe parts a write, and another task's line could then come between the parts. So they
   * are joined first, in a memory file, as a proxy cannot add.
   */
  private void copyWholeWrites(int stream, CallList.Label failed) {
    CallList.Label more = new CallList.Label();
    CallList.Label rest = new CallList.Label();
    CallList.Label last = new CallList.Label();
    CallList.Label whole = new CallList.Label();
    CallList.Label ended = new CallList.Label();
    int joined = list.call(Syscall.MEMFD_CREATE, list.text("")).ifLess(failed).result();
    // A poll uses up its timeout, which is therefore read afresh from a file.
    int patience = list.call(Syscall.MEMFD_CREATE, list.text("")).ifLess(failed).result();
    int timeout = list.words(PATIENCE_SECONDS, 0);
    list.call(Syscall.WRITE, 0, timeout, 2 * Long.BYTES).argumentFrom(0, patience).ifLess(failed);
    // A read drops the rest of a packet that it ends in. A splice drops nothing, and one into a
    // pipe of a single page takes a single packet.
    int single = list.words(0, 0);
    list.call(Syscall.PIPE2, single).ifLess(failed);
    list.call(Syscall.FCNTL, 0, F_SETPIPE_SZ, PAGE_BYTES).argumentFrom(0, single).ifLess(failed);
    int readable = list.integers(0, POLLIN);
    int room = list.call(Syscall.FCNTL, 0, F_GETPIPE_SZ).result();

    // The position in that second file counts the pages taken since the pipe was last empty.
    list.mark(more);
    awaitBytes(stream, () -> list.call(Syscall.LSEEK).argumentFrom(0, patience));
    list.mark(rest);
    list.call(Syscall.LSEEK, 0, PAGE_BYTES, SEEK_CUR).argumentFrom(0, patience);
    CallList.Call read =
        list.call(Syscall.SPLICE, 0, 0, 0, 0, BUFFER_BYTES)
            .argumentFrom(2, single + Integer.BYTES)
            .comparedWith(list.words(PAGE_BYTES))
            .ifLess(last);
    join(single, joined, read, failed);
    list.call(Syscall.LSEEK, 0, 0, SEEK_CUR)
        .argumentFrom(0, joined)
        .comparedWith(list.words(BUFFER_BYTES))
        .ifEqual(whole)
        .ifGreater(whole);
    list.call(Syscall.PPOLL, readable, 1, list.words(0, 0)).ifGreater(rest);
    // With fewer than it holds, it was never full, and the write is whole.
    list.call(Syscall.LSEEK, 0, 0, SEEK_CUR)
        .argumentFrom(0, patience)
        .comparedWith(room)
        .ifLess(whole);
    list.call(Syscall.PREAD64, 0, timeout, 2 * Long.BYTES).argumentFrom(0, patience);
    list.call(Syscall.PPOLL, readable, 1, timeout).ifLess(whole).ifEqual(whole).ifGreater(rest);

    list.mark(last);
    list.zero().comparedWith(read.result()).ifEqual(ended).ifGreater(failed);
    join(single, joined, read, failed);
    list.mark(whole);
    passOn(joined, stream, failed);
    list.call(Syscall.LSEEK).argumentFrom(0, joined).then(more);
    list.mark(ended);
    passOn(joined, stream, failed);
  }

  private void join(int single, int joined, CallList.Call size, CallList.Label failed) {
    list.call(Syscall.SPLICE, 0, 0, 0, 0, BUFFER_BYTES)
        .argumentFrom(0, single)
        .argumentFrom(2, joined)
        .comparedWith(size.result())
        .ifLess(failed);
  }

  private void passOn(int joined, int stream, CallList.Label failed) {
    CallList.Call size = list.call(Syscall.LSEEK, 0, 0, SEEK_CUR).argumentFrom(0, joined);
    list.call(Syscall.PREAD64, 0, buffer)
        .argumentFrom(0, joined)
        .argumentFrom(2, size.result())
        .comparedWith(size.result())
        .ifLess(failed);
    write(stream, size, failed);
  }

  private void write(int stream, CallList.Call size, CallList.Label failed) {
    int target = list.integers(stream, WholeWrites.POLLOUT);
    var _ = WholeWrites.add(list, target, buffer, size.result(), failed);
  }

  /** As the cell knows them. */
  public List<Long> pidsIn(CallList.Reply reply) {
    return forks.stream().map(reply::of).filter(pid -> pid > 0).toList();
  }

  public static @Nullable String failureIn(String said) {
    return said.lines()
        .filter(line -> line.startsWith(FAILURE))
        .map(line -> line + "; check the room and the quota on that disk")
        .findFirst()
        .orElse(null);
  }
}
