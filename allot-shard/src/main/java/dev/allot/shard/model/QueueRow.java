package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.shard.model.ItemFront.Row;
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
 * @param notes only in data formats 3 and 4
 * @param skipped those of the cancelled ones that were not needed
 * @param heldTasks those of the waiting ones that are held
 * @param control its job's; null if that was never changed
 * @param begun whether its begin time has come
 * @param items null unless its tasks each wait for an item of another job
 * @param watched whether tasks of another job may wait for single ones of its own
 * @param lastFailureBlock that of its latest task that did not succeed; kept only after a recovery
 * @param placeInLine a singleton's, once its line has told it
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
    @Nullable JobNotes notes,
    Gate gate,
    long skipped,
    long heldTasks,
    @Nullable JobControl control,
    boolean begun,
    @Nullable Row items,
    boolean watched,
    @Since(6) @Nullable Long lastFailureBlock,
    @Since(8) @Nullable Long placeInLine) {

  /** Data formats 1 and 2 have no times or gate. */
  public QueueRow {
    times = requireNonNullElse(times, QueueTimes.NONE);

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
        null,
        Gate.UNDECIDED,
        0,
        0,
        null,
        false,
        null,
        false,
        null,
        null);
  }

  /** The counts of two of a job's queues, in which no task runs. */
  public QueueRow plus(QueueRow other) {
    return sum(other, 1);
  }

  /** Takes back a {@link #plus}, but for the spans of blocks and times, which stay wider. */
  public QueueRow minus(QueueRow other) {
    return sum(other, -1);
  }

  private QueueRow sum(QueueRow other, int sign) {
    Long first = lastBlock == 0 ? other.firstBlock : other.lastBlock == 0 ? firstBlock : null;
    if (firstBlock != null && other.firstBlock != null) {
      first = Math.min(firstBlock, other.firstBlock);
    }
    return new QueueRow(
        id,
        key,
        0,
        tail + sign * other.tail,
        0,
        succeeded + sign * other.succeeded,
        failed + sign * other.failed,
        cancelled + sign * other.cancelled,
        lost + sign * other.lost,
        Math.max(lastBlock, other.lastBlock),
        first,
        0,
        false,
        sign < 0 ? times.minus(other.times) : tail == 0 ? other.times : times.plus(other.times),
        sign < 0 ? notes : JobNotes.merge(notes, other.notes),
        Gate.UNDECIDED,
        skipped + sign * other.skipped,
        heldTasks + sign * other.heldTasks,
        null,
        false,
        null,
        false,
        other.failedSince(requireNonNullElse(lastFailureBlock, 0L))
            ? other.lastFailureBlock
            : lastFailureBlock,
        null);
  }

  public boolean failedSince(long block) {
    return lastFailureBlock != null && lastFailureBlock >= block;
  }

  public long unsuccessful() {
    return failed + cancelled + lost;
  }

  public long unfinished() {
    return tail - succeeded - unsuccessful();
  }

  public boolean awaitsJobs() {
    return (!key.after().isEmpty() || gate.metBeforeEra() != null) && !gate.decided();
  }

  /** How many of a parked queue's tasks wait for other jobs, or for items of one. */
  public long awaitingJobs() {
    return awaitsJobs() ? unfinished() : items == null ? 0 : items.awaitingTasks();
  }

  public int priority() {
    return requireNonNullElse(control, JobControl.NONE).priorityOf(key);
  }

  public int maxRunning() {
    return requireNonNullElse(control, JobControl.NONE).maxRunningOf(key);
  }

  /** How many of a parked queue's tasks wait only for their turn. */
  public long ready() {
    return awaitsJobs() || heldTasks > 0 || (key.beginAtMs() > 0 && !begun)
        ? 0
        : items != null ? items.readyTasks() : unfinished();
  }

  public Job toJob(String lane) {
    long waiting = unfinished() - running;
    return new Job(lane, key.job(), waiting, running, succeeded, failed, cancelled, lost);
  }
}
