package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * How many of a job's tasks one shard has. Every count only rises, so tallies merge in any order.
 *
 * @param succeeded with those that were {@code skipped}
 * @param unsuccessful the others that have finished
 * @param mayHaveExpired at most how many have expired, whose keys are accepted again
 * @param expired whether all have
 * @param damaged whether the shard has found that a forced recovery took tasks or the record
 * @param stopping whether a task was cancelled without its worker's word, and that worker has
 *     neither answered nor been removed since
 */
public record JobTally(
    long tasks,
    long succeeded,
    long unsuccessful,
    long mayHaveExpired,
    boolean expired,
    boolean damaged,
    long skipped,
    @Since(6) @Nullable Boolean stopping) {
  public static final JobTally NONE = new JobTally(0, 0, 0, 0, true, false, 0, null);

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
        counts.skipped(),
        null);
  }

  public long unfinished() {
    return Math.max(0, tasks - succeeded - unsuccessful);
  }

  public JobTally asDamaged() {
    return new JobTally(
        tasks, succeeded, unsuccessful, mayHaveExpired, expired, true, skipped, stopping);
  }

  public JobTally asStopping() {
    return new JobTally(
        tasks, succeeded, unsuccessful, mayHaveExpired, expired, damaged, skipped, true);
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
        skipped + other.skipped,
        stopping != null ? stopping : other.stopping);
  }

  /** With an earlier or later one of the same shard. */
  public JobTally merge(JobTally other) {
    // A task begins to stop only as it is counted, so of equal counts the one without is the later.
    boolean later =
        unsuccessful == other.unsuccessful ? stopping == null : unsuccessful > other.unsuccessful;
    return new JobTally(
        Math.max(tasks, other.tasks),
        Math.max(succeeded, other.succeeded),
        Math.max(unsuccessful, other.unsuccessful),
        Math.max(mayHaveExpired, other.mayHaveExpired),
        (expired && tasks >= other.tasks) || (other.expired && other.tasks >= tasks),
        damaged || other.damaged,
        Math.max(skipped, other.skipped),
        later ? stopping : other.stopping);
  }
}
