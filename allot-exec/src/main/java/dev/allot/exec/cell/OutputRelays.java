package dev.allot.exec.cell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.output.RunOutput;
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
final class OutputRelays {
  private static final String FAILURE = "allot could not write all of its output to ";
  private static final int CLONE_PARENT = 0x8000;

  /** All that a pipe holds, so that a line stays whole in a file to which other tasks append. */
  private static final int BUFFER_BYTES = 64 << 10;

  /** The peer's pipe for a stream that goes to a file. It is idle, so it can carry a failure. */
  private static final int TO_PEER = CallList.CONNECTION;

  private final CallList list;
  private final BiConsumer<CallList.Call, String> needed;
  private final boolean hasStdout;
  private final int buffer;
  private final List<CallList.Call> forks = new ArrayList<>();

  /** Must come before a file takes the place of a stream. */
  OutputRelays(ProcessSpec process, CallList list, BiConsumer<CallList.Call, String> needed) {
    this.list = list;
    this.needed = needed;
    hasStdout = process.stdout() != null;
    buffer = list.words(new long[BUFFER_BYTES / Long.BYTES]);
    list.call(Syscall.DUP3, hasStdout ? 1 : 2, TO_PEER, Linux.O_CLOEXEC).require("dup3");
  }

  /** A device or a named pipe cannot be emptied, so the task keeps that itself. */
  void interpose(int stream, String file) {
    CallList.Label relay = new CallList.Label();
    CallList.Label done = new CallList.Label();
    var _ = OutputFiles.unlessRegular(list, stream, list.text(""), OutputFiles.AT_EMPTY_PATH, done);
    int reading = list.words(0, 0);
    int writing = reading + Integer.BYTES;
    String purpose = "start the process that writes " + file;
    needed.accept(list.call(Syscall.PIPE2, reading, Linux.O_CLOEXEC), purpose);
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
    list.call(Syscall.CLOSE).argumentFrom(0, writing);
    list.call(Syscall.CLOSE_RANGE, TO_PEER + 1, Integer.MAX_VALUE);
    addCopy(stream, file);
    list.mark(done);
  }

  /** All signals are still blocked, so only a full disk or the like cuts a write short. */
  private void addCopy(int stream, String file) {
    CallList.Label more = new CallList.Label();
    CallList.Label ended = new CallList.Label();
    CallList.Label failed = new CallList.Label();
    CallList.Label exit = new CallList.Label();
    list.mark(more);
    CallList.Call read =
        list.call(Syscall.READ, 0, buffer, BUFFER_BYTES).ifLess(failed).ifEqual(ended);
    list.call(Syscall.WRITE, stream, buffer)
        .argumentFrom(2, read.result())
        .comparedWith(read.result())
        .ifLess(failed)
        .ifEqual(more);
    list.mark(ended);
    // NFS may tell of a failed write only now.
    list.call(Syscall.CLOSE, stream).ifEqual(exit);
    list.mark(failed);
    String line = FAILURE + file + "\n";
    list.call(Syscall.WRITE, TO_PEER, list.text(line), line.getBytes(UTF_8).length);
    list.mark(exit);
    list.call(Syscall.EXIT_GROUP, 0);
  }

  /** As the cell knows them. */
  List<Long> pidsIn(CallList.Reply reply) {
    return forks.stream().map(reply::of).filter(pid -> pid > 0).toList();
  }

  @Nullable String failureIn(RunOutput output) {
    return (hasStdout ? output.stdout() : output.stderr())
        .tail()
        .lines()
        .filter(line -> line.startsWith(FAILURE))
        .map(line -> line + "; check the room and the quota on that disk")
        .findFirst()
        .orElse(null);
  }
}
