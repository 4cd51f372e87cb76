package dev.allot.shard.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.shard.job.Gate;
import dev.allot.shard.job.JobNotes;
import dev.allot.shard.queue.QueueKey;
import dev.allot.shard.queue.QueueTimes;
import org.jspecify.annotations.Nullable;

/**
 * A queue's stored state.
 *
 * @param head tasks before this index have been claimed or cancelled
 * @param tail the next task's index
 * @param lastBlock the block of its latest result
 * @param firstBlock that of its first; null if it has none, or had before this was recorded
 * @param waitingBytes the stored size of its tasks that were never claimed
 * @param cancelling whether its waiting tasks are cancelled, though they have no results yet
 */
public record QueueRow(
    long id,
    QueueKey key,
    long head,
    long tail,
    long running,
    long succeeded,
    long failed,
    long cancelled,
    long lost,
    long lastBlock,
    @Nullable Long firstBlock,
    long waitingBytes,
    boolean cancelling,
    QueueTimes times,
    JobNotes notes,
    Gate gate) {

  /** Data formats 1 and 2 have no times, notes or gate. */
  public QueueRow {
    times = requireNonNullElse(times, QueueTimes.NONE);
    notes = requireNonNullElse(notes, JobNotes.NONE);
    gate = requireNonNullElse(gate, Gate.UNDECIDED);
  }

  public static QueueRow empty(long id, QueueKey key) {
    return new QueueRow(
        id,
        key,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        null,
        0,
        false,
        QueueTimes.NONE,
        JobNotes.NONE,
        Gate.UNDECIDED);
  }

  /** The counts of two emptied queues of one job. */
  public QueueRow plus(QueueRow other) {
    if (tail == 0) {
      return other.noting(notes);
    }
    boolean firstKnown = firstBlock != null && other.firstBlock != null;
    return new QueueRow(
        id,
        key,
        tail + other.tail,
        tail + other.tail,
        0,
        succeeded + other.succeeded,
        failed + other.failed,
        cancelled + other.cancelled,
        lost + other.lost,
        Math.max(lastBlock, other.lastBlock),
        firstKnown
            ? Long.valueOf(Math.min(requireNonNull(firstBlock), requireNonNull(other.firstBlock)))
            : null,
        0,
        false,
        times.plus(other.times),
        notes.merge(other.notes),
        Gate.UNDECIDED);
  }

  public QueueRow noting(JobNotes more) {
    return with(notes.merge(more));
  }

  public QueueRow with(JobNotes newNotes) {
    return new QueueRow(
        id,
        key,
        head,
        tail,
        running,
        succeeded,
        failed,
        cancelled,
        lost,
        lastBlock,
        firstBlock,
        waitingBytes,
        cancelling,
        times,
        newNotes,
        gate);
  }

  public Job toJob(String lane) {
    long waiting = tail - running - succeeded - failed - cancelled - lost;
    return new Job(lane, key.job(), waiting, running, succeeded, failed, cancelled, lost);
  }
}
