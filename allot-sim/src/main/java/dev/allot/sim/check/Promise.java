package dev.allot.sim.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the pool promises, and the rules on which those promises rest. */
public enum Promise {
  CONSERVATION,
  DURABILITY,
  ONE_RESULT,
  RECOVERY,
  /** Each epoch has one view. */
  AGREEMENT,
  /** A task runs only on a peer that has its labels, free slots and memory, and within its caps. */
  PLACEMENT,
  /** Only a task that allows it is suspended, and meanwhile its work and time limit stand still. */
  SUSPENSION,
  /**
   * A task starts only after the jobs that it names have succeeded, or ended as it asks, and is
   * cancelled otherwise.
   */
  JOB_ORDER,
  /** A job never runs more tasks than its limit. */
  JOB_LIMIT,
  /** No task of a job is granted between the answer to its hold and its release. */
  JOB_HOLD,
  /** A pool that has gone back in time grants no task until its operator resumes it. */
  PAUSE,
  /** A call that comes late undoes nothing that was done after it was answered. */
  ORDER_OF_CHANGES,
  /** A stop, restart or cancel that was confirmed is what then happens. */
  PLANNED_STOP,
  /** Every member speaks the agreed level, and no format or stamp is ahead of it. */
  LEVEL,
  /** Once the faults end, so does all the work. */
  PROGRESS;

  @FormatMethod
  public void require(boolean holds, String evidence, @Nullable Object... arguments) {
    if (!holds) {
      throw broken(evidence, arguments);
    }
  }

  @FormatMethod
  public BrokenPromise broken(String evidence, @Nullable Object... arguments) {
    return new BrokenPromise(this, String.format(Locale.ROOT, evidence, arguments));
  }
}
