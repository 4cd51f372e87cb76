package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts a job's tasks in each lane as the pool will, to which two with one key are one. */
final class JobSizes {
  /** Hashes, as the keys themselves might not fit in memory. */
  private final Map<String, LongStream.Builder> keys = new TreeMap<>();

  private final Map<String, long[]> repeated = new TreeMap<>();

  void add(String lane, String key) {
    keys.computeIfAbsent(lane, _ -> LongStream.builder()).add(hash(key));
  }

  Set<String> lanes() {
    return new TreeSet<>(keys.keySet());
  }

  /** Call it once, after the last task. */
  Map<String, Integer> byLane() {
    Map<String, Integer> sizes = new TreeMap<>();
    keys.forEach(
        (lane, hashes) -> {
          long[] sorted = hashes.build().sorted().toArray();
          long[] repeats =
              IntStream.range(1, sorted.length)
                  .filter(i -> sorted[i] == sorted[i - 1])
                  .mapToLong(i -> sorted[i])
                  .toArray();
          repeated.put(lane, repeats);
          sizes.put(lane, sorted.length - repeats.length);
        });
    return sizes;
  }

  /** Whether {@link #byLane} found the key more than once. */
  boolean isRepeated(String lane, String key) {
    return Arrays.binarySearch(repeated.getOrDefault(lane, new long[0]), hash(key)) >= 0;
  }

  private static long hash(String key) {
    return Hashing.murmur3_128().hashString(key, UTF_8).asLong();
  }
}
