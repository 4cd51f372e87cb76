package dev.allot.shard;

import dev.allot.api.Job;
import org.jspecify.annotations.Nullable;

/**
 * A queue's stored state.
 *
 * @param head tasks before this index have been claimed or cancelled
 * @param tail the next task's index
 * @param lastBlock the block of its latest result
 * @param firstBlock that of its first; null if it has none, or had before this was recorded
 */
public record QueueRow(
    int id,
    QueueKey key,
    long head,
    long tail,
    long running,
    long succeeded,
    long failed,
    long cancelled,
    long lost,
    long lastBlock,
    @Nullable Long firstBlock) {
  static QueueRow empty(int id, QueueKey key) {
    return new QueueRow(id, key, 0, 0, 0, 0, 0, 0, 0, 0, null);
  }

  Job toJob(String lane) {
    long waiting = tail - running - succeeded - failed - cancelled - lost;
    return new Job(lane, key.job(), waiting, running, succeeded, failed, cancelled, lost);
  }
}
