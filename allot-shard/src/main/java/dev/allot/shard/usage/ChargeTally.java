package dev.allot.shard.usage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds each result's charge to its lane's row for the day, exactly once. Sums gather in memory, and
 * are stored now and then with the number of the first block that they leave out. A new owner
 * counts again from there, so a task costs no write of its own.
 */
public final class ChargeTally {
  static final long DAY_MS = Duration.ofDays(1).toMillis();

  // These bound what a new owner must count again.
  private static final long STORE_AFTER_MS = 60_000;
  private static final int STORE_AFTER_TASKS = 5_000;

  private static final int BYTES_PER_STEP = 64 << 10;
  private static final int WORK_PER_BLOCK = 400;

  private final ShardState state;
  private final ShardBatch batch;
  private final Loop loop;
  private final Map<LaneDay, Map<LaneCharges.Payer, LaneCharges.Entry>> unstored =
      new LinkedHashMap<>();
  private boolean anyStored;
  private long nextBlock;
  private long stores;
  private int unstoredTasks;
  private long unstoredSinceAgeMs;

  private record LaneDay(int lane, long day) {}

  /** The first block that the rows leave out. */
  public record Mark(long block) {}

  /** Results from before data format 3 are never counted. */
  public ChargeTally(ShardState state, ShardBatch batch, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.loop = loop;
    Mark mark = batch.get(RowKeys.chargesMark(), Mark.class);
    anyStored = mark != null;
    nextBlock = mark == null ? state.nextBlock : mark.block();
    catchUpLater();
  }

  boolean caughtUp() {
    return nextBlock >= state.nextBlock;
  }

  /** Takes the tasks, by lane, of a block that the open batch holds. */
  public void recorded(long block, Map<Integer, List<Task>> tasks) {
    if (block == nextBlock) {
      tasks.forEach(this::count);
      nextBlock++;
      if (!anyStored || unstoredTasks >= STORE_AFTER_TASKS) {
        store();
      }
    }
  }

  /** Sums must be stored before the results that they came from expire. */
  public void tick(long retentionMs) {
    if (state.ageMs - unstoredSinceAgeMs >= Math.min(STORE_AFTER_MS, retentionMs / 2)
        && !unstored.isEmpty()) {
      batch.cold.before(
          () -> {
            batch.cold.forEach(unstored.keySet(), place -> batch.read(keyOf(place)));
            batch.read(RowKeys.chargesMark());
          },
          this::store);
    }
  }

  private byte[] keyOf(LaneDay place) {
    return RowKeys.charges(place.day(), state.lanes.get(place.lane()).serial());
  }

  /** What the rows leave out, of the days from one up to another. */
  List<LaneCharges> unstored(long fromDay, long toDay) {
    return unstored.entrySet().stream()
        .filter(each -> each.getKey().day() >= fromDay && each.getKey().day() < toDay)
        .map(
            each ->
                LaneCharges.none(state.lanes, each.getKey().lane())
                    .plus(each.getValue().values(), state.ageMs))
        .toList();
  }

  /** Changes whenever sums move into the rows. */
  long stores() {
    return stores;
  }

  void store() {
    if (unstored.isEmpty()) {
      return;
    }
    unstored.forEach(
        (place, sums) -> {
          LaneCharges none = LaneCharges.none(state.lanes, place.lane());
          byte[] key = keyOf(place);
          batch.put(
              key,
              requireNonNullElse(batch.get(key, LaneCharges.class), none)
                  .plus(sums.values(), state.ageMs));
        });
    batch.put(RowKeys.chargesMark(), new Mark(nextBlock));
    anyStored = true;
    stores++;
    unstored.clear();
    unstoredTasks = 0;
  }

  private void count(int lane, List<Task> tasks) {
    // Those are the tasks of a lane that has died, and another may have its id.
    LanePart lanePart = state.laneParts.get(lane);
    if (!state.lanes.has(lane)
        || (lanePart != null && lanePart.serial != state.lanes.get(lane).serial())) {
      return;
    }
    if (unstored.isEmpty()) {
      unstoredSinceAgeMs = state.ageMs;
    }
    long nowMs = loop.wallMs();
    for (Task task : tasks) {
      Result result = requireNonNull(task.result());
      long day = Math.clamp(result.finishedAtMs(), 0, Math.max(0, nowMs)) / DAY_MS;
      var payer =
          new LaneCharges.Payer(
              requireNonNullElse(task.job(), ""), requireNonNullElse(task.submitter(), ""));
      long cpuMs = requireNonNullElse(result.cpuMs(), 0L);
      unstored
          .computeIfAbsent(new LaneDay(lane, day), _ -> new LinkedHashMap<>())
          .merge(
              payer,
              new LaneCharges.Entry(payer, 1, result.chargedMs(), cpuMs, result.chargedMs()),
              LaneCharges.Entry::plus);
    }
    unstoredTasks += tasks.size();
  }

  private void catchUpLater() {
    if (!caughtUp()) {
      loop.afterMicros(0, () -> batch.guarded(this::catchUp));
    }
  }

  private void catchUp() {
    nextBlock = Math.max(nextBlock, state.firstBlock);
    for (int bytes = 0; bytes < BYTES_PER_STEP && !caughtUp(); nextBlock++) {
      byte[] row = batch.require(RowKeys.results(nextBlock));
      bytes += WORK_PER_BLOCK + row.length;
      Codec.PLAIN
          .decode(row, ResultBlock.class)
          .lanes()
          .forEach(part -> count(part.lane(), part.tasks()));
    }
    // Their results are older than this term, and may be close to expiry.
    unstoredSinceAgeMs = state.ageMs - STORE_AFTER_MS;
    catchUpLater();
  }
}
