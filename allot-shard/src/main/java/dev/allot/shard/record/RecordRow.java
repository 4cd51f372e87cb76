package dev.allot.shard.record;

import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Subscription;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link JobRecord} as it is stored and sent. That class describes the components. */
public record RecordRow(
    JobRef ref,
    long id,
    Map<Integer, JobTally> tallies,
    Map<Long, Gap> gaps,
    Map<String, Long> openParts,
    List<Long> closedParts,
    long size,
    long unlisted,
    long discounted,
    long doubtful,
    boolean cancelled,
    boolean abandoned,
    List<JobRef> siblings,
    List<JobRef> expiredSiblings,
    @Nullable JobRef origin,
    @Nullable Mend mend,
    long followers,
    long endings,
    long sentAtAgeMs,
    @Nullable Census census,
    @Nullable JobControl control,
    boolean followedByItem,
    List<NewSibling> newSiblings,
    Map<String, Long> owedDigests,
    @Nullable Census recount,
    List<JointRequests> jointRequests,
    @Since(6) @Nullable Boolean noneSentHeld,
    @Since(6) @Nullable Long heldOnlyBy,
    @Since(6) @Nullable Boolean neverExtended,
    @Since(6) @Nullable Boolean successUndone,
    @Since(6) @Nullable Map<String, String> images,
    @Since(6) @Nullable Integer spareIds,
    @Since(7) @Nullable Boolean sealed,
    @Since(7) @Nullable Subscription subscription,
    @Since(7) @Nullable Long createdAtMs,
    @Since(7) @Nullable Long lastItem) {

  /**
   * The requests that have named both this job and a sibling. The sibling's record has the same
   * sum, unless one is under way or was cut off, or the two were restored from different moments.
   *
   * @param sum of their numbers' hashes
   * @param latest the number of the last, which may come twice; 0 if it was taken back
   */
  public record JointRequests(JobRef sibling, long sum, long latest) {}

  /**
   * A sibling whose own record may not have been opened.
   *
   * @param request the one that named it and may still withdraw it, or {@link #SEVERAL}
   */
  public record NewSibling(JobRef job, long request) {
    static final long SEVERAL = 0;
  }

  /**
   * The tasks of one request that are not known to be stored. A row of their own lists them.
   *
   * @param size the request's {@code job_size}, which counts unless the request stores nothing
   * @param firstItem the lowest of its tasks that start in order
   */
  public record Gap(int tasks, Stage stage, long size, @Since(7) @Nullable Long firstItem) {}

  /** Of a gap's request. */
  public enum Stage {
    /** Its peer has not said what it stored, and may have died. */
    UNDER_WAY,
    /** The same, but that is taking long, or the job has been cancelled since. */
    OVERDUE,
    /** Its peer has, but a try that got no answer, or a resend, may have stored some unseen. */
    SETTLED,
    /** Nothing looks for its tasks any more. */
    AT_REST;

    boolean settled() {
      return this == SETTLED || this == AT_REST;
    }

    boolean atRest() {
      return this == AT_REST;
    }
  }

  /**
   * A job's own rerun, how many of the job's tasks it repeats, and what its own record last said.
   * It outlasts that record.
   */
  public record Mend(
      JobRef rerun,
      long tasks,
      Job.State state,
      @Nullable String failure,
      boolean over,
      boolean skipped,
      @Since(6) @Nullable Repeats byState) {
    static Mend by(JobRecord rerun, long tasks, @Nullable Repeats byState) {
      return new Mend(
          rerun.ref,
          tasks,
          rerun.state(),
          rerun.failure(),
          rerun.over(),
          rerun.skipped(),
          // With fewer tasks, some that it declared never came.
          byState != null && byState.tasks() <= tasks ? byState : null);
    }
  }

  /**
   * The shards that have yet to say, since this ending of the job, that none of its tasks is left.
   * A recount takes any answer, and has a negative number in place of the endings.
   */
  public record Census(long endings, List<Integer> awaited) {
    Census answeredBy(int shard, long asked) {
      return asked != endings
          ? this
          : new Census(endings, awaited.stream().filter(other -> other != shard).toList());
    }
  }
}
