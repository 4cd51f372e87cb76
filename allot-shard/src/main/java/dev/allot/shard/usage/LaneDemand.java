package dev.allot.shard.usage;

import dev.allot.task.Shape;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One lane on one shard: what it holds, and the tasks that could start but for limits.
 *
 * @param runningByJob the tasks that each job with {@code max_running} has with workers
 */
public record LaneDemand(
    int lane, long heldSlots, Map<String, Integer> runningByJob, List<Ready> ready) {
  /** So many tasks of one shape. They have a job only if that has a limit. */
  public record Ready(Shape shape, long tasks, @Nullable String job, int maxRunning) {}
}
