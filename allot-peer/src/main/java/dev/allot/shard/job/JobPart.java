package dev.allot.shard.job;

import dev.allot.api.Job;
import dev.allot.shard.queue.QueueTimes;
import org.jspecify.annotations.Nullable;

/** Some of a job's tasks in one lane. */
public record JobPart(Job counts, QueueTimes times, Running running, JobProgress progress) {
  /** Of the tasks that are with workers. */
  public record Running(long suspended, long slowed) {
    static final Running NONE = new Running(0, 0);

    static Running of(boolean suspended, double speed) {
      return new Running(suspended ? 1 : 0, !suspended && speed < 1 ? 1 : 0);
    }

    Running plus(Running other) {
      return new Running(suspended + other.suspended, slowed + other.slowed);
    }
  }

  public JobPart plus(JobPart other) {
    JobProgress sum = progress.plus(other.progress);
    return new JobPart(counts.plus(other.counts), sum.times(), running.plus(other.running), sum);
  }

  /** The job as users see it, once every shard's part is in. */
  public Job toJob(Job.State state, int missingLanes, @Nullable String rerun) {
    boolean timed = times.acceptedAtMs() > 0;
    return new Job(
        counts.lane(),
        counts.job(),
        counts.waiting(),
        counts.running(),
        counts.succeeded(),
        counts.failed(),
        counts.cancelled(),
        counts.lost(),
        running.suspended(),
        running.slowed(),
        timed ? Long.valueOf(times.chargedMs()) : null,
        timed ? Long.valueOf(times.acceptedAtMs()) : null,
        timed && progress.state(missingLanes > 0).ended()
            ? Long.valueOf(times.finishedAtMs())
            : null,
        null,
        state,
        progress.missing(),
        rerun, 0, java.util.List.of(), null);
  }
}
