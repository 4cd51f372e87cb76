package dev.allot.shard.queue;

import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A shard's part of a job that may run only so many tasks at once. It has no more tasks with
 * workers than it has permits, and a new owner begins with none to spare.
 */
public final class JobLimit {
  /** After this long a shard gives each permit back as it comes free, so that others get a turn. */
  static final long TURN_MS = 10_000;

  final JobRef job;

  /** The shard that issues the job's permits. */
  final int home;

  final Set<TaskQueue> queues = new LinkedHashSet<>();

  /** Its tasks that are with workers, even if they have been given up as cancelled. */
  public int inUse;

  private final Predicate<TaskQueue> placeable;
  private int permits;
  private long turnEndsAtMs = Long.MIN_VALUE;

  JobLimit(JobRef job, int home, Predicate<TaskQueue> placeable) {
    this.placeable = placeable;
    this.job = job;
    this.home = home;
  }

  public int spare() {
    return Math.max(0, permits - inUse);
  }

  /** Stops counting on the permits that it has no use for, or no turn. */
  void trim(long nowMs) {
    permits = Math.min(permits, nowMs < turnEndsAtMs ? wanted() : inUse);
  }

  /** Takes the answer to a report, which covers those that the report kept. */
  void granted(int more, long nowMs) {
    if (more > 0) {
      permits = Math.max(permits, inUse) + more;
      turnEndsAtMs = nowMs + TURN_MS;
    }
  }

  JobPermitReport.Part report() {
    return new JobPermitReport.Part(job, limit(), Math.max(permits, inUse), wanted());
  }

  /** A task that no peer can take would only keep its permit from the job's other shards. */
  private int wanted() {
    long ready = queues.stream().filter(placeable).mapToLong(TaskQueue::ready).sum();
    return Math.clamp(inUse + ready, inUse, Math.max(inUse, limit()));
  }

  private int limit() {
    return queues.stream()
        .filter(queue -> queue.ready() > 0)
        .mapToInt(queue -> queue.key().maxRunning())
        .min()
        .orElse(0);
  }
}
