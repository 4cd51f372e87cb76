package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a listing of tasks. It may be short, or empty, and still not be the last.
 *
 * @param next the cursor from which to read on; null on the last page
 * @param unreachableShards shards that did not answer, if any; the listing lacks their tasks
 */
public record TaskPage(
    List<Task> tasks, @Nullable String next, @Nullable List<Integer> unreachableShards) {}
