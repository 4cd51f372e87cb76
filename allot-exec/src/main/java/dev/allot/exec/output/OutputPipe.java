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
  private boolean ended;

  public OutputPipe(OutputLog log, Runnable wake) throws IOException {
    this.log = log;
    this.wake = wake;
  }

  public Descriptor tasksEnd() throws IOException {
    // Lets a task under another account open /dev/stdout.
    ends.far().setMode(OTHERS_MAY_WRITE);
    return ends.far();
  }

  /** Null while there is no use in reading. */
  public @Nullable Descriptor toWatch() {
    return heldBack || ended ? null : ends.near();
  }

  /** Whether it is left unread until a client has caught up. */
  public boolean heldBack() {
    return heldBack;
  }

  /** Returns the count of bytes. */
  public int copy() throws IOException {
    ByteBuffer bytes = ends.near().read();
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
      total += count;
    } while (count > 0 && total <= MOST_HELD_BYTES);
  }

  @Override
  public void close() {
    ends.near().close();
    ends.far().close();
  }
}
