package dev.allot.exec.run;

import dev.allot.api.Times;
import dev.allot.env.Runner;
import dev.allot.exec.host.ProcessTree;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time that a task's other processes have after its main one has ended. It runs only while they
 * can, as a borrower must not fail for having been slowed. See journal/task-end.md.
 */
final class LeftoverGrace {
  private static final int MOST_NAMED = 3;

  /** A helper that ends when its pipe does needs a moment, however prompt a cancel is to be. */
  private static final long LEAST_MS = 1_000;

  private final boolean waived;
  private final long graceMs;
  private long leftNanos;
  private boolean running;
  private long lookedAtNanos;
  private long lostBeforeNanos;
  private @Nullable List<String> overdue;

  LeftoverGrace(Runner.Launch launch) {
    waived = launch.process().killsLeftovers();
    graceMs = waived ? LEAST_MS : Math.max(LEAST_MS, launch.policy().graceMsOrDefault());
    leftNanos = TimeUnit.MILLISECONDS.toNanos(graceMs);
  }

  /** Whether the task asked that they be killed after that moment, with no blame. */
  boolean waived() {
    return waived;
  }

  /**
   * Returns what is left of it. It starts with the first call.
   *
   * @param stoodStill whether the peer has held the task still since the last call
   * @param lostNanos the time that the task has lost in other ways, since its start
   */
  long advance(boolean stoodStill, long lostNanos) {
    long now = System.nanoTime();
    if (running && !stoodStill) {
      leftNanos -= now - lookedAtNanos - (lostNanos - lostBeforeNanos);
    }
    running = true;
    lookedAtNanos = now;
    lostBeforeNanos = lostNanos;
    return leftNanos;
  }

  void expire(List<Long> processes) {
    overdue =
        processes.stream()
            .map(ProcessTree::name)
            .filter(name -> !name.isEmpty())
            .distinct()
            .limit(MOST_NAMED)
            .toList();
  }

  boolean isOver() {
    return overdue != null;
  }

  /** Null unless it has expired. */
  @Nullable String reason(int mainCode) {
    return waived || overdue == null
        ? null
        : "its main process exited with %d, but others%s outlasted its grace period of %s and were killed; wait for them, or give a longer --grace or --kill-leftovers"
            .formatted(
                mainCode,
                overdue.isEmpty() ? "" : " (" + String.join(", ", overdue) + ")",
                Times.format(graceMs));
  }
}
