package dev.allot.shard.usage;

import dev.allot.shard.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Stores a shard's start waits by the minute and by the hour. Each grain is a ring of rows, so
 * nothing has to expire. An owner that goes takes with it what it counted since it last stored.
 */
public final class WaitHistory {
  private final ShardState state;
  private final ShardBatch batch;

  public WaitHistory(ShardState state, ShardBatch batch) {
    this.state = state;
    this.batch = batch;
  }

  public void store(long wallMs) {
    List<StepWaits.OfLane> unstored = unstored();
    if (unstored.isEmpty()) {
      return;
    }
    for (WaitGrain grain : WaitGrain.values()) {
      long step = grain.stepAt(wallMs);
      batch.put(keyOf(grain, step), stored(grain, step).plus(unstored));
    }
    state.laneParts.values().forEach(part -> part.waits.markStored());
  }

  /** Leaves out the steps in which nothing started. */
  public List<StepWaits> read(WaitGrain grain, long firstStep, int steps, long wallMs) {
    return LongStream.range(firstStep, firstStep + steps)
        .mapToObj(step -> stored(grain, step))
        .map(row -> row.step() == grain.stepAt(wallMs) ? row.plus(unstored()) : row)
        .filter(row -> !row.lanes().isEmpty())
        .toList();
  }

  private StepWaits stored(WaitGrain grain, long step) {
    StepWaits row = batch.get(keyOf(grain, step), StepWaits.class);
    return row != null && row.step() == step ? row : new StepWaits(step, List.of());
  }

  private List<StepWaits.OfLane> unstored() {
    return state.laneParts.values().stream()
        .filter(part -> part.waits.hasUnstored())
        .map(part -> new StepWaits.OfLane(part.serial, part.waits.unstored()))
        .toList();
  }

  private static byte[] keyOf(WaitGrain grain, long step) {
    return RowKeys.waits(grain.stepMs, grain.placeOf(step));
  }
}
