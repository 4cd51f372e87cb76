package dev.allot.filestore;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.lane.FileLane;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The objects that this peer has lately written or found, and that no sweep can remove for a while.
 */
final class SafeKeys {
  private static final Duration LONGEST = Duration.ofMinutes(1);

  private final Cache<String, Long> untilNanos =
      CacheBuilder.newBuilder().maximumSize(200_000).expireAfterWrite(LONGEST).build();

  void add(String key, FileLane lane) {
    untilNanos.put(
        key,
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(LaneSweep.graceMs(lane.retentionMs()) / 4));
  }

  boolean has(String key) {
    Long until = untilNanos.getIfPresent(key);
    return until != null && until - System.nanoTime() > 0;
  }

  void remove(String key) {
    untilNanos.invalidate(key);
  }
}
