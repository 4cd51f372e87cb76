package dev.allot.shard.usage;

import dev.allot.api.Since;
import dev.allot.task.Shape;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One lane on one shard: what it holds, and the tasks that could start but for limits.
 *
 * @param runningByJob the tasks that each job with {@code max_running} has with workers
 * @param running null below level 7
 */
public record LaneDemand(
    int lane,
    long heldSlots,
    Map<String, Integer> runningByJob,
    List<Ready> ready,
    @Since(7) @Nullable List<Running> running) {
  /** So many tasks of one shape. They have a job only if that has a limit. */
  public record Ready(Shape shape, long tasks, @Nullable String job, int maxRunning) {}

  /**
   * The runs of one shape.
   *
   * @param slots those that they are given, or keep while they are suspended
   * @param lackingTasks the sum of what each lacks of full speed
   */
  @Since(7)
  public record Running(Shape shape, double slots, long slowedTasks, double lackingTasks) {
    public Running plus(Running other) {
      return new Running(
          shape,
          slots + other.slots,
          slowedTasks + other.slowedTasks,
          lackingTasks + other.lackingTasks);
    }
  }
}
