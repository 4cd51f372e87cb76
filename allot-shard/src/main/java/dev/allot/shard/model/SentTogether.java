package dev.allot.shard.model;

import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.spec.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * The items of one limited job in one request. They reach their shards at different times, and the
 * first to arrive must not start before a lower one.
 *
 * @param id is drawn at random
 */
@Since(7)
public record SentTogether(long id, int tasks) {
  /** Null unless the task must start in the order of its job's items. */
  public static @Nullable Long itemInOrder(TaskSpec task) {
    return task.job().maxRunning() == null || task.job().afterEach() != null
        ? null
        : Task.itemOf(task.job().name(), task.key(), task.job().position());
  }
}
