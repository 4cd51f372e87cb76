package dev.allot.env;

import org.jspecify.annotations.Nullable;

/**
 * Names a task beyond doubt. A shard that has lost data might give an id to another task, while a
 * worker still keeps the first one's output.
 */
public record TaskName(String id, String lane, @Nullable String key) {
  /** Stands for the start of an attempt that its task no longer lists. */
  public static final long UNLISTED = 0;

  /** The id of a run's second copy. A pool that has gone back gives an attempt's number again. */
  public static String runOf(String id, long startedAtMs) {
    return id + "_" + startedAtMs;
  }
}
