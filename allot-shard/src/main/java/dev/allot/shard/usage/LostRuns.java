package dev.allot.shard.usage;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The runs that samples of usage have counted, and that then ended with no charge. Readers take
 * them out of those samples, of which there may be too many to rewrite. A run is filed under each
 * hour that it spans, so that a reader finds it by any time within it.
 */
public final class LostRuns {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final ShardState state;
  private final ShardBatch batch;
  private final List<Run> unstored = new ArrayList<>();
  private long firstUnstoredClaim;

  /**
   * One run of the lane with this serial.
   *
   * @param usedMs what it had used from its start to its end, taken to be even
   * @param countedUntilMs the time of the last sample that counts it
   * @param workedMs the part of {@code usedMs} from before its worker was suspected, if that is
   *     less
   */
  public record Run(
      long lane,
      long startMs,
      long endMs,
      long countedUntilMs,
      long usedMs,
      @Since(6) @Nullable Long workedMs) {
    long countedAt(long wallMs) {
      return wallMs > countedUntilMs ? 0 : usedBy(wallMs);
    }

    long workedBy(long wallMs) {
      return Math.min(usedBy(wallMs), workedMs == null ? usedMs : workedMs);
    }

    long usedBy(long wallMs) {
      double part = Math.clamp((double) (wallMs - startMs) / (endMs - startMs), 0, 1);
      return Math.round(part * (double) usedMs);
    }
  }

  /** Runs of one hour that were lost in one write. */
  public record Row(List<Run> runs, long storedAtAgeMs) {}

  LostRuns(ShardState state, ShardBatch batch) {
    this.state = state;
    this.batch = batch;
  }

  void add(long claim, Run run) {
    firstUnstoredClaim = unstored.isEmpty() ? claim : firstUnstoredClaim;
    unstored.add(run);
  }

  /** Puts them in the batch that ends their claims, unless the disks have no room for that. */
  void store(boolean room) {
    Map<Long, List<Run>> byHour = new TreeMap<>();
    for (Run run : room ? unstored : List.<Run>of()) {
      long fromMs = Math.max(run.startMs(), run.countedUntilMs() - UsageHistory.LEAST_KEEP_MS);
      long toMs = Math.max(run.endMs(), run.countedUntilMs());
      for (long hour = fromMs / HOUR_MS; hour <= toMs / HOUR_MS; hour++) {
        byHour.computeIfAbsent(hour, _ -> new ArrayList<>()).add(run);
      }
    }
    byHour.forEach(
        (hour, runs) ->
            batch.put(RowKeys.lostRuns(hour, firstUnstoredClaim), new Row(runs, state.ageMs)));
    unstored.clear();
  }

  void expire(long beforeWallMs, long keepMs, int maxRows, int maxBytes) {
    batch
        .scan(
            RowKeys.lostRuns(0, 0), RowKeys.lostRuns(beforeWallMs / HOUR_MS, 0), maxRows, maxBytes)
        .stream()
        .filter(row -> state.servedSinceMs(decode(row.value()).storedAtAgeMs()) >= keepMs)
        .forEach(batch::delete);
  }

  /** By lane, what its lost runs had used from each of these times to the next. */
  Map<Long, long[]> between(List<Long> wallMs, long nowMs) {
    Map<Long, long[]> byLane = new HashMap<>();
    int steps = wallMs.size() - 1;
    long lastMs = Math.min(wallMs.getLast(), nowMs);
    long firstMs = Math.max(wallMs.getFirst(), lastMs - UsageHistory.LEAST_KEEP_MS);
    for (long hour = firstMs / HOUR_MS; hour <= lastMs / HOUR_MS; hour++) {
      long fromMs = hour * HOUR_MS;
      for (Run run : read(hour)) {
        long[] lostMs = byLane.computeIfAbsent(run.lane(), _ -> new long[steps]);
        for (int step = 0; step < steps; step++) {
          lostMs[step] +=
              run.workedBy(Math.clamp(wallMs.get(step + 1), fromMs, fromMs + HOUR_MS))
                  - run.workedBy(Math.clamp(wallMs.get(step), fromMs, fromMs + HOUR_MS));
        }
      }
    }
    return byLane;
  }

  private List<Run> read(long hour) {
    return batch
        .scan(
            RowKeys.lostRuns(hour, 0),
            RowKeys.lostRuns(hour + 1, 0),
            Integer.MAX_VALUE,
            Integer.MAX_VALUE)
        .stream()
        .flatMap(row -> decode(row.value()).runs().stream())
        .toList();
  }

  private static Row decode(byte[] value) {
    return Codec.PLAIN.decode(value, Row.class);
  }

  /** Serves one question, for which it reads each hour once. */
  final class Reader {
    private final Map<Long, List<Run>> byHour = new HashMap<>();

    /** A sample of this time, as if the lost runs had never been. */
    UsageSample without(UsageSample sample, long wallMs) {
      Map<Long, Long> lostMs = new HashMap<>();
      for (Run run : byHour.computeIfAbsent(wallMs / HOUR_MS, LostRuns.this::read)) {
        lostMs.merge(run.lane(), run.countedAt(wallMs), Long::sum);
      }
      return sample.less(lostMs);
    }
  }
}
