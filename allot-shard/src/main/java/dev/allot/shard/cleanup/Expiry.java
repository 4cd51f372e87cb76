package dev.allot.shard.cleanup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.job.JobReports;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.model.StoredResult;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.upgrade.OldRows;
import dev.allot.task.TaskId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes results, their keys and their jobs' counts once they are older than the pool's retention.
 * Age is counted in time that the shard was served, so that no jump of a clock forgets a key early.
 *
 * <p>It works in small steps. They follow each other at once while the shard records results as
 * fast. Otherwise a peer's shards take turns, at its {@link Pace}.
 */
public final class Expiry {
  private static final int STEP_BYTES = 128 << 10;
  private static final int STEP_ROWS = 256;
  private static final int STEP_RESULTS = 200;

  /** Of each byte recorded, so that expiry gains on any rate of work. */
  private static final int CREDIT_PER_BYTE = 2;

  private static final long MAX_CREDIT_BYTES = 32 << 20;
  private static final long LONGEST_REST_MS = 30_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final Results results;

  private final JobSweep sweep;
  private final KeptRows kept;
  private final Pace pace;
  private final Loop loop;
  private long keepMs;
  private long creditBytes;
  private long creditedBytes;
  private boolean stepping;
  private boolean scheduled;

  /** No block that is left is older. */
  private long oldestAgeMs;

  private long restUntilAgeMs;

  public Expiry(
      ShardState state,
      ShardBatch batch,
      Results results,
      JobRows jobs,
      JobReports reports,
      OldRows oldRows,
      KeptRows kept,
      Pace pace,
      Loop loop) {
    this.loop = loop;
    sweep = new JobSweep(state, batch, jobs, reports, oldRows, kept, pace);
    this.kept = kept;
    this.pace = pace;
    this.state = state;
    this.batch = batch;
    this.results = results;
  }

  /** Call it with an empty batch, as it scans. */
  public void tick(long retentionMs) {
    keepMs = retentionMs;

    long earned = CREDIT_PER_BYTE * (results.bytesRecorded() - creditedBytes);
    creditedBytes = results.bytesRecorded();
    // Credit that was saved up while nothing was due would be spent in a burst.
    creditBytes = anyDue() ? Math.clamp(creditBytes + earned, 0, MAX_CREDIT_BYTES) : 0;
    sweep.tick(restMs(), keepMs / 4);
    stepAfter(0);
  }

  private void stepAfter(long restMs) {
    if (!stepping && !scheduled && state.ageMs >= restUntilAgeMs && anyDue()) {
      scheduled = true;
      loop.afterMs(
          restMs,
          () -> loop.inBulk("expiry", () -> batch.cold.then(this::oldestBlocks, this::step)));
    }
  }

  /** Whether it has read rows that it is yet to delete, and that nothing else may write. */
  public boolean stepping() {
    return stepping;
  }

  private boolean expired(long ageMs) {
    return ageMs + keepMs <= state.ageMs;
  }

  /** Lets rows fall due in bulk, since a step reads a whole page however little of it is due. */
  private long restMs() {
    return Math.min(keepMs / 20, LONGEST_REST_MS);
  }

  private boolean anyDue() {
    return state.firstBlock < state.nextBlock && expired(oldestAgeMs);
  }

  private boolean hurried() {
    return creditBytes > 0;
  }

  private List<Store.Row> oldestBlocks() {
    return batch.scan(
        RowKeys.results(state.firstBlock),
        RowKeys.results(state.nextBlock),
        STEP_ROWS,
        (int) Math.min(STEP_BYTES, pace.stepBytes()));
  }

  private void step(List<Store.Row> oldest) {
    scheduled = false;
    // A deletion takes room before it gives any back, and the reserve is for cancels.
    if (!anyDue() || batch.withheld() || !batch.room().atLeast(Room.SHORT)) {
      return;
    }
    long beganMicros = loop.nowMicros();
    boolean paced = !hurried() || batch.room() != Room.AMPLE;
    long bytes = 0;
    List<Store.Row> blocks = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    Map<JobRef, List<KeptResults.Success>> successes = new LinkedHashMap<>();
    for (Store.Row row : oldest) {
      ResultBlock block = Codec.PLAIN.decode(row.value(), ResultBlock.class);
      oldestAgeMs = block.ageMs();
      if (!expired(block.ageMs())) {
        restUntilAgeMs = state.ageMs + restMs();
        break;
      }
      blocks.add(row);
      bytes += block.bytes();
      for (ResultBlock.LaneResults part : block.lanes()) {
        List<Task> tasks = Lists.transform(part.stored(), StoredResult::task);
        keys.addAll(keysOf(part.lane(), tasks));
        kept.note(part.lane(), tasks, successes);
      }
      if (keys.size() >= 2 * STEP_RESULTS) {
        break;
      }
    }
    if (!blocks.isEmpty()) {
      stepping = true;
      creditBytes -= bytes;
      long restMs = paced ? pace.restMsAfter(bytes, batch.room()) : 0;
      // These rows are long out of every cache, and nothing else writes those of a finished task.
      batch.fetch(
          keys,
          rows -> {
            kept.keep(successes, state.firstBlock);
            delete(blocks, rows);
            batch.afterCommit(
                () -> {
                  stepping = false;
                  long tookMicros = loop.nowMicros() - beganMicros;
                  stepAfter(paced ? Math.max(restMs, pace.restMsAfterExpiry(tookMicros)) : 0);
                });
          });
    }
  }

  /** Those of the rows that go with these results. */
  static List<byte[]> keysOf(int lane, List<Task> tasks) {
    List<byte[]> keys = new ArrayList<>();
    for (Task task : tasks) {
      keys.add(RowKeys.task(requireNonNull(TaskId.parse(task.id())).ref()));
      keys.add(RowKeys.key(lane, requireNonNull(task.key())));
    }
    return keys;
  }

  /** A queue's head never moves back, so a task whose rows are gone cannot run again. */
  private void delete(List<Store.Row> blocks, List<Store.Row> rows) {
    rows.forEach(row -> OldRows.deleteWith(batch, row));
    blocks.forEach(batch::delete);
    state.firstBlock += blocks.size();
    state.lastExpired = Codec.PLAIN.decode(blocks.getLast().value(), ResultBlock.class).mark();
  }
}
