package dev.allot.shard.cleanup;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes a shard's {@link KeptResults}, lists them, and deletes those of forgotten jobs. */
public final class KeptRows {
  private static final int STEP_BYTES = 64 << 10;
  private static final int STEP_ROWS = 200;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Runnable flush;
  private byte[] sweptTo = RowKeys.keptResultsOf(0);

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public KeptRows(ShardState state, ShardBatch batch, JobRows jobs, Runnable flush) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.flush = flush;
  }

  /** Notes the successes among these results, for {@link #keep}. */
  void note(int lane, List<Task> results, Map<JobRef, List<KeptResults.Success>> byJob) {
    for (Task task : results) {
      if (task.job() != null && task.state() == Task.State.SUCCEEDED) {
        JobRef job =
            JobRef.named(state.lanes.get(lane), task.job())
                .withId(requireNonNullElse(task.jobId(), JobRef.UNNUMBERED));
        byJob.computeIfAbsent(job, _ -> new ArrayList<>()).add(KeptResults.Success.of(task));
      }
    }
  }

  /** Call it in the batch that deletes their results, from this block on. */
  void keep(Map<JobRef, List<KeptResults.Success>> byJob, long block) {
    byJob.forEach(
        (job, tasks) -> {
          if (state.level >= 7 && !isEndless(job)) {
            batch.insert(RowKeys.keptResults(job, block), new KeptResults(job, tasks));
          }
        });
  }

  /** Only a job that still runs can grow without bound, and the others' counts are cold. */
  private boolean isEndless(JobRef job) {
    return !jobs.openQueuesOf(job.lane(), job.job()).isEmpty()
        && jobs.tallyOf(job).succeeded() > KeptResults.MOST_TASKS;
  }

  /** The answer holds once the open batch is committed. */
  public KeptResults.Page page(KeptResults.Query query) {
    flush.run();
    int lane = query.lane();
    String job = query.job();
    byte[] first = job == null ? RowKeys.keptResultsOf(lane) : RowKeys.keptResultsOf(lane, job);
    List<Store.Row> rows =
        batch.scan(
            requireNonNullElse(query.from(), first),
            RowKeys.afterAllOf(first),
            STEP_ROWS,
            STEP_BYTES);
    return new KeptResults.Page(
        rows.stream()
            .map(KeptRows::decode)
            .filter(row -> row.job().serial() == query.serial())
            .toList(),
        rows.isEmpty() ? null : RowKeys.justAfter(rows.getLast().key()));
  }

  /** Looks at a page. Answers false once it has looked at all. */
  boolean sweepSome() {
    List<Store.Row> rows =
        batch.scan(sweptTo, RowKeys.keptResultsOf(Integer.MAX_VALUE), STEP_ROWS, STEP_BYTES);
    Map<JobRef, Boolean> forgotten = new HashMap<>();
    sweptTo = RowKeys.keptResultsOf(0);
    for (Store.Row row : rows) {
      JobRef job = decode(row).job();
      if (forgotten.computeIfAbsent(job, this::isForgotten)) {
        batch.delete(row);
        sweptTo = RowKeys.justAfter(row.key());
      } else {
        sweptTo = RowKeys.keptResults(job, Long.MAX_VALUE);
      }
    }
    return !rows.isEmpty();
  }

  /** The counts of a job from before data format 5 bear no id, though its results may. */
  private boolean isForgotten(JobRef job) {
    return jobs.countsOf(job).isEmpty() && jobs.countsOf(job.name()).isEmpty();
  }

  private static KeptResults decode(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), KeptResults.class);
  }
}
