package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

/**
 * How many of a job's tasks one shard has. Every count only rises, so tallies merge in any order.
 *
 * @param succeeded with those that were {@code skipped}
 * @param unsuccessful the others that have finished
 * @param mayHaveExpired at most how many have expired, whose keys are accepted again
 * @param expired whether all have
 * @param damaged whether the shard has found that a forced recovery took tasks or the record
 */
public record JobTally(
    long tasks,
    long succeeded,
    long unsuccessful,
    long mayHaveExpired,
    boolean expired,
    boolean damaged,
    long skipped) {
  public static final JobTally NONE = new JobTally(0, 0, 0, 0, true, false, 0);

  /** Of a queue, or a row of the shelf, on a shard that keeps results from this block on. */
  public static JobTally of(QueueRow counts, long firstBlock) {
    long finished = counts.succeeded() + counts.unsuccessful();
    boolean anyExpired = requireNonNullElse(counts.firstBlock(), FeedPart.OLDEST) < firstBlock;
    return new JobTally(
        counts.tail(),
        counts.succeeded() + counts.skipped(),
        counts.unsuccessful() - counts.skipped(),
        anyExpired && firstBlock > 1 ? finished : 0,
        finished == counts.tail() && counts.lastBlock() < firstBlock,
        false,
        counts.skipped());
  }

  public long unfinished() {
    return Math.max(0, tasks - succeeded - unsuccessful);
  }

  public JobTally asDamaged() {
    return new JobTally(tasks, succeeded, unsuccessful, mayHaveExpired, expired, true, skipped);
  }

  /** With that of other tasks. */
  public JobTally plus(JobTally other) {
    return new JobTally(
        tasks + other.tasks,
        succeeded + other.succeeded,
        unsuccessful + other.unsuccessful,
        mayHaveExpired + other.mayHaveExpired,
        expired && other.expired,
        damaged || other.damaged,
        skipped + other.skipped);
  }

  /** With an earlier or later one of the same shard. */
  public JobTally merge(JobTally other) {
    return new JobTally(
        Math.max(tasks, other.tasks),
        Math.max(succeeded, other.succeeded),
        Math.max(unsuccessful, other.unsuccessful),
        Math.max(mayHaveExpired, other.mayHaveExpired),
        (expired && tasks >= other.tasks) || (other.expired && other.tasks >= tasks),
        damaged || other.damaged,
        Math.max(skipped, other.skipped));
  }
}
