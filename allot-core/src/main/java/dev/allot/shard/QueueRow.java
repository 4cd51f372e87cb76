package dev.allot.shard;

import dev.allot.api.Job;

/**
 * A queue's stored state.
 *
 * @param head tasks before this index have been claimed or cancelled
 * @param tail the next task's index
 * @param lastBlock the block of its latest result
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
    long lastBlock) {

  Job toJob(String lane) {
    long waiting = tail - running - succeeded - failed - cancelled - lost;
    return new Job(lane, key.job(), waiting, running, succeeded, failed, cancelled, lost);
  }
}
