package dev.allot.shard.record;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * At least how many different tasks a rerun repeats, by how they had ended. Its own count of tasks
 * cannot say that once some have expired, as their keys are then taken again.
 */
@Since(6)
public record Repeats(long failed, long cancelled, long lost) {
  static @Nullable Repeats union(@Nullable Repeats one, @Nullable Repeats other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return new Repeats(
        Math.max(one.failed, other.failed),
        Math.max(one.cancelled, other.cancelled),
        Math.max(one.lost, other.lost));
  }

  long tasks() {
    return failed + cancelled + lost;
  }
}
