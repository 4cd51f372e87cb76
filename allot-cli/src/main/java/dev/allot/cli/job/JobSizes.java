package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts a job's tasks in each lane as the pool will, to which two with one key are one. */
final class JobSizes {
  /** Hashes, as the keys themselves might not fit in memory. */
  private final Map<String, LongStream.Builder> keys = new TreeMap<>();

  void add(String lane, String key) {
    keys.computeIfAbsent(lane, _ -> LongStream.builder())
        .add(Hashing.murmur3_128().hashString(key, UTF_8).asLong());
  }

  Set<String> lanes() {
    return Set.copyOf(keys.keySet());
  }

  /** Call it once, after the last task. */
  Map<String, Integer> byLane() {
    Map<String, Integer> sizes = new TreeMap<>();
    keys.forEach(
        (lane, hashes) -> {
          long[] sorted = hashes.build().sorted().toArray();
          long repeats =
              IntStream.range(1, sorted.length).filter(i -> sorted[i] == sorted[i - 1]).count();
          sizes.put(lane, (int) (sorted.length - repeats));
        });
    return sizes;
  }
}
