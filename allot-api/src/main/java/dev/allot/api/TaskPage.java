package dev.allot.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A part of a listing of tasks. It may be short, or empty, and still not be the last.
 *
 * @param next the cursor from which to read on; null on the last page
 * @param unreachableShards shards that did not answer, if any; the listing lacks their tasks
 * @param folded by its id, the items that a task stands for, as {@link ArrayIndexes}. They wait,
 *     and have its job, tags and submitter.
 */
public record TaskPage(
    List<Task> tasks,
    @Nullable String next,
    @Nullable List<Integer> unreachableShards,
    @Nullable Map<String, String> folded) {
  public TaskPage(
      List<Task> tasks, @Nullable String next, @Nullable List<Integer> unreachableShards) {
    this(tasks, next, unreachableShards, null);
  }
}
