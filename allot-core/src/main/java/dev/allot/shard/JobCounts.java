package dev.allot.shard;

import dev.allot.api.Job;
import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the tasks of jobs. Those who ask take turns, and each turn of the loop reads one page. */
final class JobCounts {
  private final ShardState state;
  private final Batch batch;
  private final JobRows jobs;
  private final Loop loop;
  private final Deque<Count> unfinished = new ArrayDeque<>();

  private record Count(
      JobRows.Cursor queues, boolean everyJob, List<Job> found, Consumer<List<Job>> reply) {}

  JobCounts(ShardState state, Batch batch, JobRows jobs, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.loop = loop;
  }

  void count(List<Integer> lanes, @Nullable String job, Consumer<List<Job>> reply) {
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
    for (QueueRow row : count.queues().nextPage()) {
      if (!row.key().job().isEmpty()) {
        add(row.toJob(state.lanes.get(row.key().lane()).path()), count.found());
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

  private static void add(Job job, List<Job> found) {
    boolean sameAsLast =
        !found.isEmpty()
            && found.getLast().job().equals(job.job())
            && found.getLast().lane().equals(job.lane());
    found.add(sameAsLast ? found.removeLast().plus(job) : job);
  }
}
