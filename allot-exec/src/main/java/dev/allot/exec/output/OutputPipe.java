package dev.allot.exec.output;

import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Carries one of a task's streams to its log. */
public final class OutputPipe implements AutoCloseable {
  /** A pipe holds no more, so further bytes come from a process outside the task. */
  private static final int MOST_HELD_BYTES = 1 << 20;

  private static final int OTHERS_MAY_WRITE = 0602;

  private final Descriptor.Pair ends = Descriptor.pipe();
  private final OutputLog log;
  private final Runnable wake;
  private volatile boolean heldBack;
  private final SpillFile spill;
  private boolean ended;
  private boolean spilled;

  public OutputPipe(OutputLog log, SpillFile spill, Runnable wake) throws IOException {
    this.log = log;
    this.spill = spill;
    this.wake = wake;
  }

  public Descriptor tasksEnd() throws IOException {
    // Lets a task under another account open /dev/stdout.
    ends.far().setMode(OTHERS_MAY_WRITE);
    return ends.far();
  }

  /** Null while there is no use in reading. A task that must wait for its reader cannot spill. */
  public @Nullable Descriptor toWatch() {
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
    return spilled && !heldBack;
  }

  /** Returns the count of bytes. */
  public int copy() throws IOException {
    if (!spill.tryLock()) {
      return 0;
    }
    ByteBuffer earlier = spill.take();
    spilled = earlier != null;
    ByteBuffer bytes = spilled ? earlier : ends.near().read();
    if (!spilled) {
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
  public void close() {
    spill.unlock();
    ends.near().close();
    ends.far().close();
  }
}
