package dev.allot.shard.cleanup;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's {@link KeptResults}, lists them, and deletes those of jobs that are forgotten or
 * that nothing follows. See journal/expired-results-leave-rows.md.
 */
public final class KeptRows {
  private static final int STEP_BYTES = 64 << 10;
  private static final int STEP_ROWS = 200;

  /** A new follower has this part of the retention to make itself known to the job's home. */
  private static final int GRACES_PER_RETENTION = 8;

  private static final long LONGEST_REST_MS = Duration.ofMinutes(10).toMillis();

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final JobMail mail;
  private final Runnable flush;
  private final LongSupplier retentionMs;

  /** Up to which age each job's rows may go, by the answers since this sweep began, and before. */
  private Map<JobRef, Long> answered = new HashMap<>();

  private Map<JobRef, Long> dropping = new HashMap<>();
  private byte @Nullable [] sweptTo;
  private boolean asking;
  private long askedAtAgeMs;
  private long era = -1;

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public KeptRows(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      JobMail mail,
      Runnable flush,
      LongSupplier retentionMs) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.mail = mail;
    this.flush = flush;
    this.retentionMs = retentionMs;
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
          if (!isEndless(job)) {
            batch.insert(RowKeys.keptResults(job, block), new KeptResults(job, tasks, state.ageMs));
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

  public void receive(Letter.Drop answer) {
    if (answer.asked().era() == era) {
      answered.put(answer.asked().job(), answer.asked().upToAgeMs());
      jobs.anyOutlastResults = true;
    }
  }

  /** Looks at a page. Answers false once it has looked at all. */
  boolean sweepSome() {
    if (era != state.era()) {
      // A follower may be back, or its job's home may have forgotten it, until it follows again.
      era = state.era();
      answered.clear();
      dropping.clear();
      asking = false;
      askedAtAgeMs = state.ageMs;
    }
    List<Store.Row> rows =
        batch.scan(
            sweptTo != null ? sweptTo : beginSweep(),
            RowKeys.keptResultsOf(Integer.MAX_VALUE),
            STEP_ROWS,
            STEP_BYTES);
    Map<JobRef, Boolean> forgotten = new HashMap<>();
    Set<JobRef> staying = new HashSet<>();
    sweptTo = null;
    for (Store.Row row : rows) {
      KeptResults kept = decode(row);
      JobRef job = kept.job();
      if (forgotten.computeIfAbsent(job, this::isForgotten)
          || kept.ageMs() <= dropping.getOrDefault(job, -1L)) {
        batch.delete(row);
        sweptTo = RowKeys.justAfter(row.key());
      } else if (staying.add(job)) {
        askIfDue(kept);
        sweptTo = RowKeys.keptResults(job, Long.MAX_VALUE);
      }
    }
    return !rows.isEmpty();
  }

  private byte[] beginSweep() {
    dropping = answered;
    answered = new HashMap<>();
    asking = state.ageMs - askedAtAgeMs >= Math.min(graceMs(), LONGEST_REST_MS);
    askedAtAgeMs = asking ? state.ageMs : askedAtAgeMs;
    return RowKeys.keptResultsOf(0);
  }

  private void askIfDue(KeptResults oldest) {
    long upToAgeMs = state.ageMs - graceMs();
    JobRef job = oldest.job();
    if (asking && oldest.ageMs() <= upToAgeMs && job.livesIn(state.lanes)) {
      mail.post(job.homeIn(state.lanes), new Letter.MayDrop(job, upToAgeMs, era));
    }
  }

  private long graceMs() {
    return retentionMs.getAsLong() / GRACES_PER_RETENTION;
  }

  /** The counts of a job from before data format 5 bear no id, though its results may. */
  private boolean isForgotten(JobRef job) {
    return jobs.countsOf(job).isEmpty() && jobs.countsOf(job.name()).isEmpty();
  }

  private static KeptResults decode(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), KeptResults.class);
  }
}
