package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Holds lanes to their quotas. A lane's use is what the {@link Sweeper} last counted, and what this
 * peer has written since. Others write too, so a peer counts again once it has taken its part of
 * the room.
 */
final class Quotas {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Stable peers' copies of output may take this part of a quota, on top of it. */
  private static final int OUTPUT_PARTS = 100;

  private static final int PARTS_OF_ROOM = 16;
  private static final long LONGEST_COUNT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long FREE_COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Duration LONGEST_RESERVATION = Duration.ofMinutes(1);
  private static final int REST_PER_WORK = 30;

  /** All but its volatile fields are guarded by itself. */
  private static final class Use {
    String counted = "";
    volatile long bytes;
    volatile long readAtNanos = System.nanoTime() - FRESH_NANOS;
    long bytesAtCount;
    long outputBytes;
    long countAfterNanos = System.nanoTime();
    final Map<String, Integer> beingWritten =
        CacheBuilder.newBuilder()
            .expireAfterWrite(LONGEST_RESERVATION)
            .<String, Integer>build()
            .asMap();

    void setCounted(long found) {
      bytes = found;
      bytesAtCount = found;
    }
  }

  private final ObjectStore store;
  private final Map<Long, Use> byLane = new ConcurrentHashMap<>();

  /** Tasks that end together may each write the same piece. */
  private final SafeKeys charged = new SafeKeys();

  /**
   * The pieces of sets that fitted. Uploads that are refused half way could all lose, and fill the
   * lane with pieces that nobody can read.
   */
  private final SafeKeys admitted = new SafeKeys();

  Quotas(ObjectStore store) {
    this.store = store;
  }

  /** The random word tells a new count from an old one of the same size. */
  static void publish(ObjectStore store, FileLane lane, LaneCensus census) throws IOException {
    String count = census.chargedBytes + " " + UUID.randomUUID() + " " + census.outputBytes;
    store.put(census.keys.usage(), count.getBytes(UTF_8));
  }

  long usedBytes(FileLane lane) throws IOException {
    Use use = useOf(lane);
    if (System.nanoTime() - use.readAtNanos >= FRESH_NANOS) {
      byte[] stored = store.get(new ObjectKeys(lane.identity()).usage());
      synchronized (use) {
        String counted = stored == null ? use.counted : new String(stored, UTF_8);
        // The next count replaces one that is damaged.
        List<String> words = Splitter.on(' ').splitToList(counted);
        Long bytes = Longs.tryParse(words.getFirst());
        if (bytes != null && !counted.equals(use.counted)) {
          use.setCounted(bytes);
          use.outputBytes = requireNonNullElse(Longs.tryParse(Iterables.get(words, 2, "")), 0L);
          use.counted = counted;
        }
        use.readAtNanos = System.nanoTime();
      }
    }
    return use.bytes;
  }

  /** Throws unless those of these objects fit that were not charged yet. */
  void requireRoom(FileLane lane, Map<String, Integer> bytesByKey) throws IOException {
    var _ = usedBytes(lane);
    Use use = useOf(lane);
    synchronized (use) {
      if (use.bytes - use.bytesAtCount + uncharged(use, bytesByKey)
          > (lane.quotaBytes() - use.bytesAtCount) / PARTS_OF_ROOM) {
        recount(lane, use, bytesByKey);
      }
      long used = use.bytes;
      requireRoom(lane, used, uncharged(use, bytesByKey));
    }
  }

  /** As {@link #requireRoom}, for the missing pieces of a set. Only a peer is sure to send them. */
  void admit(FileLane lane, Map<String, Integer> bytesByKey, boolean reserve) throws IOException {
    Use use = useOf(lane);
    var _ = usedBytes(lane);
    synchronized (use) {
      requireRoom(lane, bytesByKey);
      if (reserve) {
        use.bytes += uncharged(use, bytesByKey);
        use.beingWritten.putAll(bytesByKey);
      }
      bytesByKey.keySet().forEach(key -> (reserve ? charged : admitted).add(key, lane));
    }
  }

  private long uncharged(Use use, Map<String, Integer> bytesByKey) {
    return bytesByKey.entrySet().stream()
        .filter(object -> !charged.has(object.getKey()))
        .filter(object -> !use.beingWritten.containsKey(object.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Too high a count would drop collected files, so no object may be in it twice. */
  private void recount(FileLane lane, Use use, Map<String, Integer> wanted) throws IOException {
    long beganNanos = System.nanoTime();
    if (uncharged(use, wanted) == 0 || beganNanos - use.countAfterNanos < 0) {
      return;
    }
    Map<String, Integer> unlisted = new HashMap<>(use.beingWritten);
    var census =
        new LaneCensus(
            store,
            new ObjectKeys(lane.identity()),
            object -> {
              unlisted.remove(object.key());
              return System.nanoTime() - beganNanos < LONGEST_COUNT_NANOS;
            });
    if (census.whole) {
      use.setCounted(census.chargedBytes + unlisted.values().stream().mapToLong(n -> n).sum());
    }
    long tookNanos = System.nanoTime() - beganNanos;
    use.countAfterNanos = System.nanoTime() + REST_PER_WORK * (tookNanos - FREE_COUNT_NANOS);
  }

  /** Writes an object, unless it is new and does not fit. */
  void put(FileLane lane, String key, byte[] bytes) throws IOException {
    Use use = useOf(lane);
    var _ = usedBytes(lane);
    try {
      synchronized (use) {
        charge(lane, key, bytes.length);
        use.beingWritten.put(key, bytes.length);
      }
    } catch (ApiException full) {
      // Another peer may have written the same piece.
      if (!store.has(key)) {
        throw full;
      }
    }
    putReserved(lane, key, bytes);
  }

  void putReserved(FileLane lane, String key, byte[] bytes) throws IOException {
    try {
      store.put(key, bytes);
    } finally {
      useOf(lane).beingWritten.remove(key);
    }
  }

  /** Takes room for a copy of output that is free of charge, or returns false. */
  boolean takeOutputRoom(FileLane lane, long bytes) throws IOException {
    var _ = usedBytes(lane);
    Use use = useOf(lane);
    synchronized (use) {
      boolean fits = use.outputBytes + bytes <= lane.quotaBytes() / OUTPUT_PARTS;
      use.outputBytes += fits ? bytes : 0;
      return fits;
    }
  }

  void returnOutputRoom(FileLane lane, long bytes) {
    Use use = useOf(lane);
    synchronized (use) {
      use.outputBytes = Math.max(0, use.outputBytes - bytes);
    }
  }

  private void charge(FileLane lane, String key, int bytes) throws IOException {
    Use use = useOf(lane);
    synchronized (use) {
      if (!charged.has(key)) {
        long used = use.bytes;
        if (admitted.has(key)) {
          requireRoom(lane, used, bytes);
        } else {
          requireRoom(lane, Map.of(key, bytes));
        }
        use.bytes += bytes;
        charged.add(key, lane);
      }
    }
  }

  /** For an object that is counted already, and is about to be replaced. */
  void waive(FileLane lane, String key) {
    charged.add(key, lane);
  }

  private static void requireRoom(FileLane lane, long used, long bytes) {
    if (bytes > 0 && used + bytes > lane.quotaBytes()) {
      throw new ApiException(
          ApiError.Code.TOO_LARGE,
          "lane %s keeps %s of files, and %s more would pass its file_quota of %s; raise that in the lane file, or wait for files to expire"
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
