package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.allot.api.TaskRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts a job's tasks in each lane as the pool will, to which two with one key are one. */
final class JobSizes {
  private final Map<String, Integer> sizes = new TreeMap<>();

  /** Hashes, as the keys themselves might not fit in memory. */
  private final Map<String, LongStream.Builder> keys = new TreeMap<>();

  void add(TaskRequest task) {
    sizes.merge(task.lane(), 1, Integer::sum);
    if (task.key() != null) {
      keys.computeIfAbsent(task.lane(), _ -> LongStream.builder())
          .add(Hashing.murmur3_128().hashString(task.key(), UTF_8).asLong());
    }
  }

  /** Call it once, after the last task. */
  Map<String, Integer> byLane() {
    keys.forEach(
        (lane, hashes) -> {
          long[] sorted = hashes.build().sorted().toArray();
          long repeats =
              IntStream.range(1, sorted.length).filter(i -> sorted[i] == sorted[i - 1]).count();
          sizes.merge(lane, (int) -repeats, Integer::sum);
        });
    return sizes;
  }
}
