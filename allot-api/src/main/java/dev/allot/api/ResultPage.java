package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finished tasks, and the cursor from which to read on.
 *
 * @param unreachableShards shards that were not heard for this page, if any; their results come
 *     later
 */
public record ResultPage(List<Task> tasks, String next, @Nullable List<Integer> unreachableShards) {
  public ResultPage(List<Task> tasks, String next) {
    this(tasks, next, null);
  }
}
