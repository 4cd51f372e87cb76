package dev.allot.exec.output;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a cell's first process empties a task's full pipe, so that a stalled peer holds up no task.
 * Either of the two reads the pipe only while it has the file locked, and the peer empties the file
 * first, which keeps the bytes in order. See journal/bugs/stall-free-behind-a-full-pipe.md.
 */
public final class SpillFile implements AutoCloseable {
  public static final long MOST_BYTES = 256L << 20;

  // In the first process, above those of its cgroups.
  private static final int READING_END = 30;

  private static final int PIPE_BYTES = 512 << 10;
  private static final int F_SETPIPE_SZ = 1031;
  private static final int POLLIN = 1;
  private static final int POLLOUT = 4;
  private static final int SEEK_END = 2;
  private static final int SPLICE_F_NONBLOCK = 2;

  private final Descriptor file;
  private final int stream;
  private long readUpTo;
  private boolean locked;

  /** {@code stream} is the task's descriptor, 1 or 2. */
  public SpillFile(Path folder, int stream) throws IOException {
    this(Descriptor.nameless(folder.resolve("spill")), stream);
  }

  public SpillFile(Descriptor file, int stream) {
    this.stream = stream;
    this.file = file;
  }

  Descriptor descriptor() {
    return file;
  }

  long readUpTo() {
    return readUpTo;
  }

  /** Goes on where an earlier process had come to, unless that had just emptied the file. */
  void resumeAt(long offset) throws IOException {
    readUpTo = offset > 0 && file.readAt(offset - 1).hasRemaining() ? offset : 0;
  }

  public void handTo(Proxy first) throws IOException {
    CallList list = new CallList();
    list.receive(1);
    list.keepAs(READING_END + stream);
    list.end();
    var _ = first.run(list, file);
  }

  /**
   * Adds one turn of the first process. It spills a full pipe, and from then on all that comes,
   * until the peer has emptied the file.
   *
   * @param activeAt gets the time if it keeps the pipe empty, and must come back soon
   * @param stuckAt gets the time if the pipe is full and stays so
   * @param began where to go after the first bytes, of which the peer must hear
   */
  public static void addTurn(
      CallList list, int stream, int activeAt, int stuckAt, CallList.Label began) {
    int file = READING_END + stream;
    CallList.Label spill = new CallList.Label();
    CallList.Label idle = new CallList.Label();
    CallList.Label refused = new CallList.Label();
    CallList.Label done = new CallList.Label();
    int pipe = list.integers(stream, POLLOUT);
    int noTime = list.words(0, 0);
    int unlock = list.words(Descriptor.F_UNLCK, 0, 0, 0);
    list.call(Syscall.LSEEK, file, 0, SEEK_END).ifGreater(spill);
    list.call(Syscall.PPOLL, pipe, 1, noTime).ifGreater(done);

    list.mark(spill);
    CallList.Call end =
        list.open(list.text("/proc/self/fd/" + stream), Linux.O_NONBLOCK).ifLess(refused);
    list.call(Syscall.DUP3, 0, READING_END).argumentFrom(0, end.result());
    list.call(Syscall.CLOSE).argumentFrom(0, end.result());
    list.call(Syscall.PPOLL, list.integers(READING_END, POLLIN), 1, noTime).ifEqual(idle);
    list.call(Syscall.FCNTL, file, Descriptor.F_SETLK, list.words(Descriptor.F_WRLCK, 0, 0, 0))
        .ifLess(refused);
    CallList.Call size = list.call(Syscall.LSEEK, file, 0, SEEK_END);
    size.comparedWith(list.words(MOST_BYTES)).ifGreater(refused);
    list.call(Syscall.SPLICE, READING_END, 0, file, 0, PIPE_BYTES, SPLICE_F_NONBLOCK)
        .ifLess(refused);
    list.call(Syscall.CLOSE, READING_END);
    list.call(Syscall.CLOCK_GETTIME, Linux.CLOCK_MONOTONIC, activeAt);
    list.call(Syscall.FCNTL, file, Descriptor.F_SETLK, unlock)
        .comparedWith(size.result())
        .ifEqual(began);
    // The peer is behind, so the pipe must hold what comes between two turns.
    list.call(Syscall.FCNTL, stream, F_SETPIPE_SZ, PIPE_BYTES).then(done);

    list.mark(idle);
    list.call(Syscall.CLOSE, READING_END);
    list.call(Syscall.CLOCK_GETTIME, Linux.CLOCK_MONOTONIC, activeAt).then(done);

    list.mark(refused);
    list.call(Syscall.CLOSE, READING_END);
    list.call(Syscall.FCNTL, file, Descriptor.F_SETLK, unlock);
    list.call(Syscall.PPOLL, pipe, 1, noTime).ifGreater(done);
    list.call(Syscall.CLOCK_GETTIME, Linux.CLOCK_MONOTONIC, stuckAt);
    list.mark(done);
  }

  /** False for the moment in which the first process has it. */
  boolean tryLock() {
    locked = locked || file.setLocked(true);
    return locked;
  }

  /** Whether the first process has it. Any thread may ask. */
  boolean isBeingWritten() {
    return file.isLockedByAnotherProcess();
  }

  void unlock() {
    locked = locked && !file.setLocked(false);
  }

  /** The next bytes, or null once the file is empty. It must be locked. */
  @Nullable ByteBuffer take() throws IOException {
    ByteBuffer bytes = file.readAt(readUpTo);
    if (bytes.hasRemaining() && readUpTo <= MOST_BYTES + PIPE_BYTES) {
      readUpTo += bytes.remaining();
      return bytes;
    }
    if (readUpTo > 0) {
      file.truncate();
      readUpTo = 0;
    }
    return null;
  }

  @Override
  public void close() {
    file.close();
  }
}
