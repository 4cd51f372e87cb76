package dev.allot.exec.output;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.Tail;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries one of a task's streams to its log. That may block on the disk, so while the task lives
 * its supervisor only watches the pipe, and hands it to another thread for each copy.
 */
public final class OutputPipe implements AutoCloseable {
  /** A pipe holds no more, so further bytes come from a process outside the task. */
  private static final int MOST_HELD_BYTES = 1 << 20;

  private static final int OTHERS_MAY_WRITE = 0602;

  /** With FALLOC_FL_KEEP_SIZE. */
  private static final int PUNCH_HOLE = 3;

  /** A shorter wait is the price of printing fast, and is the task's own time. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The log has no file, so the file in transit has the whole stream. */
  private static final long SHORT = 0;

  private static final long LONG = 1;
  private static final long SPILLING = 2;

  /** Added to any of those while the log's file lacks what is no longer in transit. */
  private static final long BEHIND = 1L << 62;

  private final Descriptor.Pair ends;
  private final OutputLog log;
  private final Runnable wake;
  private volatile boolean heldBack;
  private final SpillFile spill;
  private boolean ended;
  private volatile boolean spilled;
  private final Executor copier;
  private @Nullable Future<?> copying;
  private volatile boolean awaited;
  private volatile long movedAtNanos;

  private @Nullable Descriptor transit;
  private long mark;

  /**
   * What a later process needs, to go on with no byte lost or repeated.
   *
   * @param transit has the last piece of the stream and the tail before that, at their offsets. Its
   *     position is {@link #SHORT}, {@link #LONG}, or {@link #SPILLING} plus the offset at which
   *     the spill file begins.
   */
  public record Kept(Descriptor.Pair ends, Descriptor spill, Descriptor transit) {
    public static final int DESCRIPTORS = 4;

    public static Kept of(List<Descriptor> all) {
      return new Kept(new Descriptor.Pair(all.get(0), all.get(1)), all.get(2), all.get(3));
    }

    /** Gives a new log all that has left the pipe. It uses the disk. */
    public void restore(OutputLog log) throws IOException {
      long mark = transit.position();
      if (mark != SHORT && (!log.reopen() || mark >= BEHIND)) {
        long size = Files.size(Path.of("/proc/self/fd/" + transit.number()));
        // 0.9.0 left it empty, so only the loss itself is known.
        log.skipTo(size == 0 && mark < BEHIND ? Tail.MAX_BYTES : size - Tail.MAX_BYTES);
      }
      ByteBuffer piece = transit.readAt(log.totalBytes());
      while (piece.hasRemaining()) {
        var _ = log.append(piece);
        piece = transit.readAt(log.totalBytes());
      }
    }
  }

  /** With {@code kept}, it goes on where an earlier process ended, which uses the disk. */
  public OutputPipe(
      OutputLog log, SpillFile spill, @Nullable Kept kept, Executor copier, Runnable wake)
      throws IOException {
    this.copier = copier;
    this.log = log;
    this.spill = spill;
    this.wake = wake;
    ends = kept == null ? Descriptor.pipe() : kept.ends();
    if (kept != null) {
      transit = kept.transit();
      kept.restore(log);
      mark = transit.position();
      long spillsFrom = mark % BEHIND - SPILLING;
      // A process that died as it emptied the file has left it locked, and so empty.
      spill.resumeAt(spillsFrom < 0 ? 0 : log.totalBytes() - spillsFrom);
      saveTail(transit);
      markProgress(0);
      spilled = true;
    }
  }

  /** From now on a crash loses no byte. Returns what {@link Kept#of} takes. */
  public synchronized List<Descriptor> keep() throws IOException {
    Descriptor made = Descriptor.inMemory("allot-output");
    transit = made;
    saveTail(made);

    markProgress(0);
    return List.of(ends.near(), ends.far(), spill.descriptor(), made);
  }

  private void saveTail(Descriptor file) throws IOException {
    byte[] latest = log.latest();
    file.writeAt(log.totalBytes() - latest.length, ByteBuffer.wrap(latest));
  }

  /** It spares the bytes that were just read. */
  private void markProgress(int unloggedBytes) throws IOException {
    if (transit == null || (mark == SHORT && spill.readUpTo() == 0 && log.isInMemory())) {
      return;
    }
    if (mark == SHORT) {
      log.keepOnDisk();
    }
    long logged = spill.readUpTo() - unloggedBytes;
    long next = spill.readUpTo() == 0 ? LONG : SPILLING + log.totalBytes() - logged;
    next += log.isBehind() ? BEHIND : 0;
    if (next != mark) {
      transit.setPosition(next);
      mark = next;
    }
    if (log.totalBytes() > Tail.MAX_BYTES) {
      long beforeTail = log.totalBytes() - Tail.MAX_BYTES;
      check("fallocate", syscall(Syscall.FALLOCATE, transit.number(), PUNCH_HOLE, 0, beforeTail));
    }
  }

  private @Nullable ByteBuffer readPipe() throws IOException {
    return transit == null
        ? ends.near().read()
        : ends.near().readThrough(transit, log.totalBytes());
  }

  public Descriptor tasksEnd() throws IOException {
    // Lets a task under another account open /dev/stdout.
    ends.far().setMode(OTHERS_MAY_WRITE);
    return ends.far();
  }

  /** Null while there is no use in reading. A task that must wait for its reader cannot spill. */
  public @Nullable Descriptor toWatch() throws IOException {
    if (copying != null && !copying.isDone()) {
      return null;
    }
    awaitCopy();
    if (heldBack) {
      var _ = spill.tryLock();
    } else if (!spilled) {
      spill.unlock();
    }
    return heldBack || ended ? null : ends.near();
  }

  /** Whether it is left unread until a client has caught up. */
  public boolean heldBack() {
    return heldBack;
  }

  /** Call it on news that the first process has begun to spill. */
  public void expectSpill() {
    spilled = true;
  }

  /** Whether there may be bytes to copy though the pipe is empty. */
  public boolean hasSpill() {
    return spilled;
  }

  public boolean canCopySpill() {
    return spilled && !heldBack && copying == null;
  }

  /** Copies on another thread for as long as there are bytes and room, and then wakes this one. */
  public void beginCopy() {
    movedAtNanos = System.nanoTime();
    awaited = false;
    var task = ListenableFutureTask.create(this::copyAll);
    task.addListener(wake, Runnable::run);
    copier.execute(task);
    copying = task;
  }

  private @Nullable Void copyAll() throws IOException, InterruptedException {
    while (!awaited && !heldBack) {
      if (!spill.tryLock()) {
        Thread.sleep(1);
      } else if (copy() > 0) {
        movedAtNanos = System.nanoTime();
      } else {
        break;
      }
    }
    return null;
  }

  /** Takes the pipe back from the other thread, which may mean waiting for the disk. */
  public void awaitCopy() throws IOException {
    Future<?> last = copying;
    if (last != null) {
      copying = null;
      awaited = true;
      try {
        Uninterruptibles.getUninterruptibly(last);
      } catch (ExecutionException e) {
        throw new IOException(Throwables.getRootCause(e));
      }
    }
  }

  /**
   * For how long a copy has been stuck, if that holds up the task's writes, or else the first
   * process, which times the task. Otherwise 0.
   */
  public long stalledNanos() throws IOException {
    long nanos = copying == null || copying.isDone() ? 0 : System.nanoTime() - movedAtNanos;
    return nanos > STALL_NANOS && (!ends.far().isWritable() || spill.isBeingWritten()) ? nanos : 0;
  }

  /** Returns the count of bytes. */
  public synchronized int copy() throws IOException {
    if (!spill.tryLock()) {
      return 0;
    }
    ByteBuffer earlier = spill.take();
    spilled = earlier != null;
    markProgress(earlier == null ? 0 : earlier.remaining());
    if (earlier != null && transit != null) {
      // The buffer is this thread's for all system calls, and a write resets its bounds.
      earlier = earlier.duplicate();
      transit.writeAt(log.totalBytes(), earlier);
    }
    ByteBuffer bytes = earlier != null ? earlier : readPipe();
    if (earlier == null) {
      // Before the log's disk is used, where a stall is likeliest.
      spill.unlock();
    }
    ended = bytes == null;
    int count = bytes == null ? 0 : bytes.remaining();
    if (bytes != null && count > 0 && !log.append(bytes)) {
      heldBack = true;
      log.whenRoom(
          () -> {
            heldBack = false;
            wake.run();
          });
    }
    return count;
  }

  public void drain() throws IOException {
    int count;
    int total = 0;
    do {
      count = copy();
      total += spilled ? 0 : count;
    } while (count > 0 && total <= MOST_HELD_BYTES);
  }

  @Override
  public void close() throws IOException {
    try {
      awaitCopy();
    } finally {
      spill.unlock();
      ends.near().close();
      ends.far().close();
      if (transit != null) {
        transit.close();
      }
    }
  }
}
