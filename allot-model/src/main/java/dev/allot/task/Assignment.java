package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.env.Crew;
import dev.allot.spec.TaskSpec;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A committed claim, as its worker is told of it.
 *
 * @param claim grows with each claim of the shard
 * @param slots those that it takes on this worker
 * @param allowanceMs the escrow that comes with it. A task that runs at most once has none until
 *     its worker has a slot for it, so that a crash loses only those that may have started.
 * @param offer the serial of the offer that it answers, or {@link Offer#NONE}
 * @param warned the owner knows that this job has been failing on this worker
 * @param jobId not positive unless its job has an id
 * @param preemptible this attempt may be evicted
 * @param attemptsSkipped see {@code ShardRestore}
 * @param crew null unless the task is on several machines. Slots and allowance are this member's.
 */
@Value.Builder
@Built
public record Assignment(
    TaskRef task,
    long claim,
    int attempt,
    TaskSpec spec,
    long acceptedAtMs,
    Team team,
    int slots,
    long allowanceMs,
    Standing standing,
    Urgency urgency,
    long offer,
    boolean warned,
    long jobId,
    boolean preemptible,
    @Since(6) @Nullable Integer attemptsSkipped,
    @Since(7) @Nullable TrackRecord trackRecord,
    @Since(7) @Nullable Crew crew) {
  /** A gang's outcome says little of any one peer, so none is warned, or judged by it. */
  public Assignment forMember(Crew told) {
    return copy()
        .spec(told.rank() == 0 ? spec : spec.idle())
        .slots(told.self().slots())
        .warned(true)
        .trackRecord(null)
        .crew(told)
        .build();
  }

  /** Whether it only keeps a cell for a gang's first member. */
  public boolean idles() {
    return crew != null && crew.rank() > 0;
  }

  public int skipped() {
    return requireNonNullElse(attemptsSkipped, 0);
  }

  /**
   * What the lane file says of the task's lane. The worker's own view may be too old to tell.
   *
   * @param serial never names a second lane
   * @param identity see {@link dev.allot.lane.Identities}
   */
  public record Team(
      int lane,
      long serial,
      long identity,
      @Nullable String account,
      @Nullable Long timeLimitMs,
      boolean slowable) {}

  public Assignment withSpec(TaskSpec other) {
    return copy().spec(other).build();
  }

  private AssignmentBuilder copy() {
    return new AssignmentBuilder().from(this);
  }
}
