package dev.allot.shard.job;

import com.google.common.collect.ImmutableSet;
import dev.allot.shard.store.QueueRow;
import java.util.List;

/**
 * How far a job has got, on one shard or on all.
 *
 * @param unsuccessful its tasks that failed, were cancelled or were lost
 * @param awaited the jobs that some of its tasks still wait for
 */
public record JobProgress(
    long tasks,
    long succeeded,
    long unsuccessful,
    JobNotes notes,
    List<JobRef> awaited,
    Remains remains) {
  public static final JobProgress NONE =
      new JobProgress(0, 0, 0, JobNotes.NONE, List.of(), Remains.NOTHING);

  static JobProgress of(QueueRow queue, Remains remains) {
    long unsuccessful = queue.failed() + queue.cancelled() + queue.lost();
    boolean waits = !queue.gate().decided() && queue.succeeded() + unsuccessful < queue.tail();
    return new JobProgress(
        queue.tail(),
        queue.succeeded(),
        unsuccessful,
        queue.notes(),
        waits ? queue.key().after() : List.of(),
        remains);
  }

  public JobProgress plus(JobProgress other) {
    return new JobProgress(
        tasks + other.tasks,
        succeeded + other.succeeded,
        unsuccessful + other.unsuccessful,
        notes.merge(other.notes),
        ImmutableSet.<JobRef>builder().addAll(awaited).addAll(other.awaited).build().asList(),
        remains.plus(other.remains));
  }

  /** Whether it has all the tasks that its sender meant to send, and each has succeeded. */
  public boolean complete() {
    return tasks > 0 && succeeded == tasks && tasks >= notes.size();
  }
}
