package dev.allot.shard.job;

import dev.allot.env.Loop;
import dev.allot.shard.ShardState;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells those who wait for jobs how far this shard's parts of them have got. A job that is asked
 * about keeps its counts, so that they are there for as long as a task waits for it.
 */
public final class AwaitedJobs {
  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows rows;
  private final Loop loop;
  private final Set<Question> held = new LinkedHashSet<>();

  private final class Question {
    final List<JobRef> jobs;
    final Consumer<List<JobProgress>> reply;
    final long untilMs;
    final boolean untilFailure;

    Question(
        List<JobRef> jobs, long holdMs, boolean untilFailure, Consumer<List<JobProgress>> reply) {
      this.jobs = jobs;
      this.reply = reply;
      this.untilFailure = untilFailure;
      untilMs = loop.nowMs() + holdMs;
    }

    /** Only a job with open queues is held for, so this need not read the shelf. */
    boolean due() {
      List<JobProgress> open =
          jobs.stream()
              .flatMap(job -> rows.openQueuesOf(job.lane(), job.job()).stream())
              .map(queue -> rows.progressOf(queue.row()))
              .toList();
      return loop.nowMs() >= untilMs || settled(open, untilFailure);
    }
  }

  public AwaitedJobs(ShardState state, ShardBatch batch, JobRows rows, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.rows = rows;
    this.loop = loop;
  }

  /** Answers once a task has failed or, unless it is to wait for that, none is unfinished here. */
  public void ask(
      List<JobRef> jobs, long holdMs, boolean untilFailure, Consumer<List<JobProgress>> reply) {
    List<JobProgress> progress = read(jobs, true);
    if (holdMs == 0 || settled(progress, untilFailure)) {
      batch.afterCommit(() -> reply.accept(progress));
    } else {
      held.add(new Question(jobs, holdMs, untilFailure, reply));
    }
  }

  /** Answers at once, and does not make the jobs keep their counts. */
  public void peek(List<JobRef> jobs, Consumer<List<JobProgress>> reply) {
    List<JobProgress> progress = read(jobs, false);
    batch.afterCommit(() -> reply.accept(progress));
  }

  /** Notes that a job was cancelled, which ends the wait for tasks that were never sent. */
  public void close(int lane, String job) {
    rows.close(lane, job);
  }

  /**
   * Deletes the counts of expired jobs, and answers whether all are gone. Counts stay if they have
   * changed since they were seen, each with the given block as its last.
   */
  public void forget(List<JobRef> jobs, List<Long> lastBlocks, Consumer<Boolean> reply) {
    List<JobProgress> progress = read(jobs, false);
    List<JobRef> left = new ArrayList<>();
    for (int i = 0; i < jobs.size(); i++) {
      JobRef job = jobs.get(i);
      JobProgress now = progress.get(i);
      boolean asSeen = now.remains() != Remains.CURRENT && now.lastBlock() == lastBlocks.get(i);
      if (now.hasCounts() && !(asSeen && rows.forget(job.lane(), job.job()))) {
        left.add(job);
      }
    }
    batch.afterCommit(() -> reply.accept(left.isEmpty()));
  }

  public void tick() {
    for (Question question : held.stream().filter(Question::due).toList()) {
      held.remove(question);
      ask(question.jobs, 0, false, question.reply);
    }
  }

  private static boolean settled(List<JobProgress> parts, boolean untilFailure) {
    return parts.stream().anyMatch(part -> part.unsuccessful() > 0)
        || (!untilFailure && parts.stream().allMatch(part -> part.succeeded() == part.tasks()));
  }

  private List<JobProgress> read(List<JobRef> jobs, boolean awaited) {
    List<JobProgress> progress = new ArrayList<>();
    for (JobRef job : jobs) {
      JobProgress sum = JobProgress.NONE;
      if (state.lanes.get(job.lane()).serial() == job.serial()) {
        for (JobRows.Cursor queues = rows.of(List.of(job.lane()), job.job()); !queues.done(); ) {
          sum = queues.nextPage().stream().map(rows::progressOf).reduce(sum, JobProgress::plus);
        }
        if (awaited) {
          rows.noteAwaited(job.lane(), job.job());
        }
      }
      progress.add(sum);
    }
    return progress;
  }
}
