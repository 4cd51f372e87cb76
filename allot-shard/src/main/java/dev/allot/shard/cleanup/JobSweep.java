package dev.allot.shard.cleanup;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.job.JobReports;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.upgrade.OldRows;
import java.util.List;

/**
 * Looks for counts whose tasks have all expired. A shard's part of a job may have ended long before
 * the rest, so it only tells the job's home, which says when the counts may go.
 */
final class JobSweep {
  private static final int STEP_BYTES = 128 << 10;
  private static final int STEP_ROWS = 100;
  private static final int RESTS_PER_SWEEP = 20;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final JobReports reports;
  private final OldRows oldRows;
  private final KeptRows kept;
  private final Pace.Sweep paced;
  private byte[] from = firstQueue();
  private boolean countsRead;
  private long sweptToBlock;
  private long beganAgeMs = -1;
  private long nextAgeMs;

  JobSweep(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      JobReports reports,
      OldRows oldRows,
      KeptRows kept,
      Pace pace) {
    paced = pace.sweep();
    this.kept = kept;
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.reports = reports;
    this.oldRows = oldRows;
  }

  /** A page of the jobs' counts, which are in order of name and so must all be looked at. */
  void tick(long leastRestMs, long longestRestMs) {
    if (beganAgeMs < 0) {
      boolean anyMayGo = state.firstBlock > sweptToBlock || jobs.anyOutlastResults;
      if (!anyMayGo || state.ageMs < nextAgeMs) {
        return;
      }
      beganAgeMs = state.ageMs;
      sweptToBlock = state.firstBlock;
      jobs.anyOutlastResults = false;
    }
    paced.stepUnlessResting(() -> step(leastRestMs, longestRestMs));
  }

  private void step(long leastRestMs, long longestRestMs) {
    if (!countsRead
        && !batch.cold.inMemory(() -> batch.cold.forEach(page(), row -> batch.read(row.key())))) {
      return;
    }
    countsRead = countsRead || (!readPage() && !oldRows.sweepSomeLists());
    if (countsRead && !kept.sweepSome()) {
      countsRead = false;
      from = firstQueue();
      long tookMs = state.ageMs - beganAgeMs;
      nextAgeMs = state.ageMs + Math.clamp(RESTS_PER_SWEEP * tookMs, leastRestMs, longestRestMs);
      beganAgeMs = -1;
    }
  }

  /** Returns whether there were any rows left. */
  private boolean readPage() {
    List<Store.Row> rows = page();
    for (Store.Row row : rows) {
      from = RowKeys.justAfter(row.key());
      QueueRow counts = Codec.PLAIN.decode(row.value(), QueueRow.class);
      if (!JobTally.of(counts, state.firstBlock).expired()) {
        continue;
      }
      if (counts.key().job().isEmpty()) {
        batch.delete(row);
      } else {
        jobs.anyOutlastResults = true;
        reports.reportExpiry(counts.key().jobIn(state.lanes.get(counts.key().lane()).serial()));
      }
    }
    return !rows.isEmpty();
  }

  private List<Store.Row> page() {
    return batch.scan(from, RowKeys.afterQueuesOf(Integer.MAX_VALUE), STEP_ROWS, STEP_BYTES);
  }

  private static byte[] firstQueue() {
    return RowKeys.queue(0, "", 0);
  }
}
