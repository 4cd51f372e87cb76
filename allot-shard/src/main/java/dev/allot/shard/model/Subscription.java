package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.env.Notifier;
import dev.allot.spec.TaskSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who is told of a job, and what its home has heard and told so far.
 *
 * @param startedAtMs 0 until a task has started
 * @param toldOfTasks how many tasks the job had when it last ended
 */
@Since(7)
public record Subscription(
    String target,
    List<String> events,
    String title,
    long startedAtMs,
    Notifier.@Nullable Failure failure,
    long toldOfTasks) {

  /** Null unless the task asks for notices. */
  public static @Nullable Subscription of(TaskSpec task) {
    String target = task.job().notifyTo();
    if (target == null) {
      return null;
    }
    Map<String, String> tags = requireNonNullElse(task.tags(), Map.of());
    String title = tags.getOrDefault("slurm.name", requireNonNullElse(task.job().name(), ""));
    List<String> events = requireNonNullElse(task.job().notifyOn(), List.of("ended"));
    return new Subscription(target, events, title, 0, null, 0);
  }

  public Subscription startedAt(long wallMs) {
    return new Subscription(target, events, title, wallMs, failure, toldOfTasks);
  }

  public Subscription failedBy(Notifier.Failure first) {
    return new Subscription(target, events, title, startedAtMs, first, toldOfTasks);
  }

  public Subscription endedWith(long tasks) {
    return new Subscription(target, events, title, startedAtMs, failure, tasks);
  }
}
