package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finished tasks, and the cursor from which to read on.
 *
 * @param unreachableShards shards that were not heard out for this page, if any; their results come
 *     later
 * @param more true if the page is empty only because passing over other lanes' and jobs' results
 *     took too long; read on. False if it has tasks, and they reach the end of every shard.
 */
public record ResultPage(
    List<Task> tasks,
    String next,
    @Nullable List<Integer> unreachableShards,
    @Nullable Boolean more) {
  public ResultPage(List<Task> tasks, String next, @Nullable List<Integer> unreachableShards) {
    this(tasks, next, unreachableShards, null);
  }

  public ResultPage(List<Task> tasks, String next) {
    this(tasks, next, null);
  }

  /** Whether a listing may stop after this page's tasks. A busy lane never gives an empty page. */
  public boolean reachesEnd() {
    return endsListing() || Boolean.FALSE.equals(more);
  }

  /** Whether the shards in reach have nothing further for now. */
  public boolean endsListing() {
    return tasks.isEmpty() && !Boolean.TRUE.equals(more);
  }
}
