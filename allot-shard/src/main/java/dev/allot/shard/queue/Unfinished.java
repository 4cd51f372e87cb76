package dev.allot.shard.queue;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * How many of a lane's tasks have no result yet.
 *
 * @param awaitingJobs those of one shard's waiting ones that wait for other jobs
 */
public record Unfinished(
    int lane, long waiting, long running, @Since(8) @Nullable Long awaitingJobs) {
  public Unfinished(int lane, long waiting, long running) {
    this(lane, waiting, running, null);
  }

  public static Unfinished of(LanePart lanePart, int level) {
    long running = lanePart.waiting().all().stream().mapToLong(queue -> queue.running).sum();
    return new Unfinished(
        lanePart.lane(),
        lanePart.waiting().waitingTasks(),
        running,
        level >= 8 ? lanePart.waiting().awaitingJobs() : null);
  }

  public Unfinished plus(Unfinished other) {
    return new Unfinished(lane, waiting + other.waiting, running + other.running);
  }
}
