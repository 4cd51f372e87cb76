package dev.allot.shard.job;

import dev.allot.api.Job;
import dev.allot.shard.queue.QueueTimes;
import org.jspecify.annotations.Nullable;

/** Some of a job's tasks in one lane: their counts, and what it takes to say when they will end. */
public record JobPart(Job counts, QueueTimes times, Running running) {

  /**
   * The tasks that are with workers.
   *
   * @param speed the sum of their speeds
   * @param doneMs the time that they have had, at full speed
   * @param leastDoneMs that of the one that has had least
   */
  public record Running(long suspended, long slowed, double speed, long doneMs, long leastDoneMs) {
    static final Running NONE = new Running(0, 0, 0, 0, Long.MAX_VALUE);

    static Running of(boolean suspended, double speed, long elapsedMs) {
      long doneMs = Math.round(speed * (double) Math.max(0, elapsedMs));
      return new Running(suspended ? 1 : 0, !suspended && speed < 1 ? 1 : 0, speed, doneMs, doneMs);
    }

    Running plus(Running other) {
      return new Running(
          suspended + other.suspended,
          slowed + other.slowed,
          speed + other.speed,
          doneMs + other.doneMs,
          Math.min(leastDoneMs, other.leastDoneMs));
    }
  }

  public JobPart plus(JobPart other) {
    return new JobPart(
        counts.plus(other.counts), times.plus(other.times), running.plus(other.running));
  }

  /** The job as users see it, once every shard's part is in. */
  public Job toJob(long nowMs) {
    Long leftMs = leftMs();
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
        times.chargedMs(),
        timed ? Long.valueOf(times.acceptedAtMs()) : null,
        timed && counts.unfinished() == 0 ? Long.valueOf(times.finishedAtMs()) : null,
        leftMs == null ? null : Long.valueOf(nowMs + leftMs));
  }

  /**
   * Takes every task to need the mean time of the finished ones, and the job to keep the slots that
   * it has. Null if none has finished or none runs, or if all that are left have outlasted the
   * mean.
   */
  private @Nullable Long leftMs() {
    long ran = counts.succeeded() + counts.failed();
    if (ran == 0 || running.speed() <= 0 || times.acceptedAtMs() == 0) {
      return null;
    }
    double meanMs = (double) times.workMs() / (double) ran;
    double lastTaskMs = meanMs - (double) (counts.waiting() > 0 ? 0 : running.leastDoneMs());
    if (lastTaskMs < 0) {
      return null;
    }
    double runningMs = Math.max(0, meanMs * (double) counts.running() - (double) running.doneMs());
    double allMs = meanMs * (double) counts.waiting() + runningMs;
    return Math.round(Math.max(allMs, lastTaskMs * (double) counts.running()) / running.speed());
  }
}
