package dev.allot.shard.job;

import dev.allot.api.Job;
import dev.allot.env.Loop;
import dev.allot.shard.ShardState;
import dev.allot.shard.Tasks;
import dev.allot.shard.claim.Claim;
import dev.allot.shard.result.Results;
import dev.allot.shard.store.QueueRow;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the tasks of jobs. Those who ask take turns, and each turn of the loop reads one page. */
public final class JobCounts {
  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Results results;
  private final Loop loop;
  private final Deque<Count> unfinished = new ArrayDeque<>();

  private record Count(
      JobRows.Cursor queues,
      boolean everyJob,
      List<JobPart> found,
      Consumer<List<JobPart>> reply) {}

  public JobCounts(ShardState state, ShardBatch batch, JobRows jobs, Results results, Loop loop) {
    this.results = results;
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.loop = loop;
  }

  public void count(List<Integer> lanes, @Nullable String job, Consumer<List<JobPart>> reply) {
    unfinished.add(new Count(jobs.of(lanes, job), job == null, new ArrayList<>(), reply));
    if (unfinished.size() == 1) {
      scheduleStep();
    }
  }

  private void scheduleStep() {
    loop.afterMicros(0, () -> batch.guarded(this::step));
  }

  private void step() {
    Count count = unfinished.removeFirst();
    List<QueueRow> rows = count.queues().nextPage();
    Map<Long, JobPart.Running> running = runningIn(rows);
    for (QueueRow row : rows) {
      if (!row.key().job().isEmpty()) {
        Job counts = row.toJob(state.lanes.get(row.key().lane()).path());
        add(
            new JobPart(
                counts,
                row.times(),
                running.getOrDefault(row.id(), JobPart.Running.NONE),
                jobs.progressOf(row)),
            count.found());
      }
    }
    if (count.queues().done()
        || (count.everyJob() && count.found().size() > Tasks.MAX_JOBS_LISTED)) {
      batch.afterCommit(() -> count.reply().accept(count.found()));
    } else {
      unfinished.add(count);
    }
    if (!unfinished.isEmpty()) {
      scheduleStep();
    }
  }

  /** By queue. */
  private Map<Long, JobPart.Running> runningIn(List<QueueRow> rows) {
    Map<Long, JobPart.Running> sums = new HashMap<>();
    rows.stream()
        .filter(row -> row.running() > 0)
        .forEach(row -> sums.put(row.id(), JobPart.Running.NONE));
    if (sums.isEmpty()) {
      return sums;
    }
    for (Claim claim : state.claims.values()) {
      if (claim.worker() != null && !claim.stopping()) {
        sums.computeIfPresent(
            claim.task().queue(),
            (_, sum) ->
                sum.plus(
                    JobPart.Running.of(state.suspended(claim.task()), results.speedOf(claim))));
      }
    }
    return sums;
  }

  private static void add(JobPart job, List<JobPart> found) {
    boolean sameAsLast =
        !found.isEmpty()
            && found.getLast().counts().job().equals(job.counts().job())
            && found.getLast().counts().lane().equals(job.counts().lane());
    found.add(sameAsLast ? found.removeLast().plus(job) : job);
  }
}
