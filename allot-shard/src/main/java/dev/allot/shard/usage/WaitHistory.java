package dev.allot.shard.usage;

import dev.allot.codec.Codec;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Stores a shard's start waits by the minute and by the hour. An owner that goes takes with it what
 * it counted since it last stored.
 */
public final class WaitHistory {
  private static final int MAX_ROWS_EXPIRED = 200;
  private static final int MAX_BYTES_EXPIRED = 256 << 10;
  private static final long EXPIRE_EVERY_MS = 30_000;

  private final ShardState state;
  private final ShardBatch batch;
  private long nextExpiryAgeMs;

  public WaitHistory(ShardState state, ShardBatch batch) {
    this.state = state;
    this.batch = batch;
  }

  public void store(long wallMs) {
    if (state.laneParts.values().stream().anyMatch(part -> part.waits.hasUnstored())) {
      batch.cold.before(
          () ->
              batch.cold.forEach(
                  List.of(WaitGrain.values()),
                  grain -> batch.read(keyOf(grain, grain.stepAt(wallMs)))),
          () -> storeNow(wallMs));
    }
  }

  private void storeNow(long wallMs) {
    List<StepWaits.OfLane> unstored = unstored();
    if (unstored.isEmpty()) {
      return;
    }
    for (WaitGrain grain : WaitGrain.values()) {
      long step = grain.stepAt(wallMs);
      batch.put(keyOf(grain, step), stored(grain, step).plus(unstored, state.ageMs));
    }
    state.laneParts.values().forEach(part -> part.waits.markStored());
  }

  /** Leaves out the steps in which nothing started. */
  public List<StepWaits> read(WaitGrain grain, long firstStep, int steps, long wallMs) {
    return LongStream.range(firstStep, firstStep + steps)
        .mapToObj(step -> stored(grain, step))
        .map(row -> row.step() == grain.stepAt(wallMs) ? row.plus(unstored(), state.ageMs) : row)
        .filter(row -> !row.lanes().isEmpty())
        .toList();
  }

  /** Deletes a bounded number of rows that are old both by the date and by the shard's age. */
  public void expire(long wallMs) {
    if (state.ageMs < Math.max(nextExpiryAgeMs, WaitGrain.MINUTE.keptMs)) {
      return;
    }
    nextExpiryAgeMs = state.ageMs + EXPIRE_EVERY_MS;
    for (WaitGrain grain : WaitGrain.values()) {
      byte[] firstKept = keyOf(grain, grain.stepAt(wallMs - grain.keptMs) + 1);
      for (var row : batch.scan(keyOf(grain, 0), firstKept, MAX_ROWS_EXPIRED, MAX_BYTES_EXPIRED)) {
        StepWaits waits = Codec.PLAIN.decode(row.value(), StepWaits.class);
        if (state.servedSinceMs(waits.storedAtAgeMs()) >= grain.keptMs) {
          batch.delete(row);
        }
      }
    }
  }

  private StepWaits stored(WaitGrain grain, long step) {
    StepWaits row = batch.get(keyOf(grain, step), StepWaits.class);
    return row != null ? row : new StepWaits(step, 0, List.of());
  }

  private List<StepWaits.OfLane> unstored() {
    return state.laneParts.values().stream()
        .filter(part -> part.waits.hasUnstored())
        .map(part -> new StepWaits.OfLane(part.serial, part.waits.unstored()))
        .toList();
  }

  private static byte[] keyOf(WaitGrain grain, long step) {
    return RowKeys.waits(grain.stepMs, step);
  }
}
