package dev.allot.shard.job;

import com.google.common.collect.ImmutableSet;
import dev.allot.api.Job;
import dev.allot.shard.queue.QueueTimes;
import dev.allot.shard.store.QueueRow;
import java.util.List;

/**
 * How far a job has got, on one shard or on all.
 *
 * @param unsuccessful its tasks that failed, were cancelled or were lost
 * @param awaited the jobs that some of its tasks still wait for
 * @param lastBlock that of its latest result, which means something only on one shard
 */
public record JobProgress(
    long tasks,
    long succeeded,
    long unsuccessful,
    JobNotes notes,
    List<JobRef> awaited,
    Remains remains,
    long lastBlock,
    QueueTimes times) {
  public static final JobProgress NONE =
      new JobProgress(0, 0, 0, JobNotes.NONE, List.of(), Remains.NOTHING, 0, QueueTimes.NONE);

  static JobProgress of(QueueRow queue, Remains remains) {
    long unsuccessful = queue.failed() + queue.cancelled() + queue.lost();
    boolean waits = !queue.gate().decided() && queue.succeeded() + unsuccessful < queue.tail();
    return new JobProgress(
        queue.tail(),
        queue.succeeded(),
        unsuccessful,
        queue.notes(),
        waits ? queue.key().waitsFor().all() : List.of(),
        remains,
        queue.lastBlock(),
        queue.times());
  }

  public JobProgress plus(JobProgress other) {
    return new JobProgress(
        tasks + other.tasks,
        succeeded + other.succeeded,
        unsuccessful + other.unsuccessful,
        notes.merge(other.notes),
        ImmutableSet.<JobRef>builder().addAll(awaited).addAll(other.awaited).build().asList(),
        remains.plus(other.remains),
        Math.max(lastBlock, other.lastBlock),
        tasks == 0 ? other.times : other.tasks == 0 ? times : times.plus(other.times));
  }

  /** The one test of how a job has ended, but for its reruns. It needs the sum of all shards. */
  public Job.State state(boolean lanesMissing) {
    boolean partial = missing() > 0 || lanesMissing;
    if (succeeded + unsuccessful < tasks) {
      return Job.State.UNFINISHED;
    }
    if (tasks == 0 || (partial && notes.closed() < tasks)) {
      return Job.State.INCOMPLETE;
    }
    if (partial || unsuccessful > 0) {
      return Job.State.FAILED;
    }
    return surelyWhole() ? Job.State.SUCCEEDED : Job.State.UNKNOWN;
  }

  /** Whether it has all the tasks that its sender meant to send, and each has succeeded. */
  public boolean complete() {
    return state(false) == Job.State.SUCCEEDED;
  }

  /** At least, as other tasks may have joined it, and a large gap is noted only in part. */
  public long missing() {
    return Math.max(Expected.tasksIn(notes.expected()), notes.size() - tasks);
  }

  /** Whether all that it lacks is the success of some finished tasks. */
  public boolean needsRerun() {
    return unsuccessful > 0 && succeeded + unsuccessful == tasks && surelyWhole();
  }

  /**
   * Whether the other job repeats each of its tasks that did not succeed, and nothing else. Results
   * from before data format 4 are in no sum of ids, so with any of them the count must do. A rerun
   * that has a sum is newer than they are, and so not left over from an earlier use of the name.
   */
  public boolean isRerunBy(JobProgress other) {
    return needsRerun() && isRerunSoFarBy(other);
  }

  /** The same of the tasks that have finished, though others may have been added since. */
  public boolean isRerunSoFarBy(JobProgress other) {
    return unsuccessful > 0
        && other.remains.kept()
        && other.tasks == unsuccessful
        && other.notes.repeatedIds() != 0
        && (notes.summed() < unsuccessful || other.notes.repeatedIds() == notes.unsuccessfulIds());
  }

  /** A lane that refused its part of a job has counts of no tasks. */
  public boolean hasCounts() {
    return tasks > 0 || spansLanes();
  }

  public boolean spansLanes() {
    return notes.spansLanes();
  }

  private boolean surelyWhole() {
    return notes.expected().isEmpty() && tasks - notes.doubtful() >= notes.size();
  }
}
