package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds lanes to their quotas. A lane's use is what the {@link Sweeper} last counted, and what this
 * peer has written since.
 */
final class Quotas {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Use {
    String counted = "";
    final AtomicLong bytes = new AtomicLong();
    volatile long readAtNanos = System.nanoTime() - FRESH_NANOS;
  }

  private final ObjectStore store;
  private final Map<Long, Use> byLane = new ConcurrentHashMap<>();

  /** Tasks that end together may each write the same piece. */
  private final SafeKeys charged = new SafeKeys();

  /** By lane. Any sweep may replace them. */
  private final Cache<Long, SparedObjects> spared =
      CacheBuilder.newBuilder()
          .softValues()
          .expireAfterWrite(Duration.ofNanos(FRESH_NANOS))
          .build();

  Quotas(ObjectStore store) {
    this.store = store;
  }

  /** The random word tells a new count from an old one of the same size. */
  static void publish(ObjectStore store, ObjectKeys keys, long bytes) throws IOException {
    store.put(keys.usage(), (bytes + " " + UUID.randomUUID()).getBytes(UTF_8));
  }

  long usedBytes(FileLane lane) throws IOException {
    Use use = useOf(lane);
    if (System.nanoTime() - use.readAtNanos >= FRESH_NANOS) {
      byte[] stored = store.get(new ObjectKeys(lane.identity()).usage());
      synchronized (use) {
        String counted = stored == null ? use.counted : new String(stored, UTF_8);
        // The next count replaces one that is damaged.
        Long bytes = Longs.tryParse(counted.split(" ", 2)[0]);
        if (bytes != null && !counted.equals(use.counted)) {
          use.bytes.set(bytes);
          use.counted = counted;
        }
        use.readAtNanos = System.nanoTime();
      }
    }
    return use.bytes.get();
  }

  /** Throws unless those of these objects fit that were not charged yet. */
  void requireRoom(FileLane lane, Map<String, Integer> bytesByKey) throws IOException {
    var _ = usedBytes(lane);
    Use use = useOf(lane);
    synchronized (use) {
      requireRoom(
          lane,
          use.bytes.get(),
          bytesByKey.entrySet().stream()
              .filter(object -> !charged.has(object.getKey()))
              .mapToLong(Map.Entry::getValue)
              .sum());
    }
  }

  /** Call it before the object is written. Throws unless it fits. */
  void charge(FileLane lane, String key, long bytes) throws IOException {
    var _ = usedBytes(lane);
    Use use = useOf(lane);
    synchronized (use) {
      if (!charged.has(key)) {
        requireRoom(lane, use.bytes.get(), bytes);
        use.bytes.addAndGet(bytes);
        charged.add(key, lane);
      }
    }
  }

  /** Charges those of these pieces that only backups keep. Throws unless they all fit. */
  void takeBack(FileLane lane, Map<String, Integer> bytesByDigest) throws IOException {
    var keys = new ObjectKeys(lane.identity());
    SparedObjects free = Loading.get(spared, lane.identity(), () -> new SparedObjects(store, keys));
    Map<String, Integer> taken = new ConcurrentHashMap<>();
    Parallel.forEach(
        bytesByDigest.entrySet().stream()
            .filter(piece -> free.has(keys.piece(piece.getKey())))
            .toList(),
        piece -> {
          if (!store.has(free.noteOf(piece.getKey(), piece.getValue()))) {
            taken.put(keys.piece(piece.getKey()), piece.getValue());
          }
        });
    if (!taken.isEmpty()) {
      requireRoom(lane, taken);
    }
    Parallel.forEach(
        List.copyOf(taken.entrySet()),
        piece -> {
          charge(lane, piece.getKey(), piece.getValue());
          store.put(free.noteOf(piece.getKey(), piece.getValue()), new byte[1]);
        });
  }

  /** For an object that is counted already, and is about to be replaced. */
  void waive(FileLane lane, String key) {
    charged.add(key, lane);
  }

  private static void requireRoom(FileLane lane, long used, long bytes) {
    if (bytes > 0 && used + bytes > lane.quotaBytes()) {
      throw new ApiException(
          ApiError.Code.TOO_LARGE,
          "lane %s keeps %s of files, and %s more would pass its file_quota of %s"
              .formatted(
                  lane.path(),
                  ByteSizes.format(used),
                  ByteSizes.format(bytes),
                  ByteSizes.format(lane.quotaBytes())));
    }
  }

  private Use useOf(FileLane lane) {
    return byLane.computeIfAbsent(lane.identity(), _ -> new Use());
  }
}
