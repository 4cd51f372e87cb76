package dev.allot.shard.model;

/**
 * When a queue's tasks came and went, and what the finished ones took.
 *
 * @param acceptedAtMs of its first task; 0 if that came before data format 3
 * @param finishedAtMs of its latest result
 * @param workMs how long those that succeeded or failed would have been with workers at full speed
 * @param longestMs the same of the longest of them
 */
public record QueueTimes(
    long acceptedAtMs, long finishedAtMs, long chargedMs, long workMs, long longestMs) {
  public static final QueueTimes NONE = new QueueTimes(0, 0, 0, 0, 0);

  public static QueueTimes beginning(long nowMs) {
    return new QueueTimes(nowMs, 0, 0, 0, 0);
  }

  public QueueTimes finished(long atMs, long chargeMs, long moreWorkMs) {
    return plus(new QueueTimes(acceptedAtMs, atMs, chargeMs, moreWorkMs, moreWorkMs));
  }

  public QueueTimes plus(QueueTimes other) {
    return new QueueTimes(
        Math.min(acceptedAtMs, other.acceptedAtMs),
        Math.max(finishedAtMs, other.finishedAtMs),
        chargedMs + other.chargedMs,
        workMs + other.workMs,
        Math.max(longestMs, other.longestMs));
  }

  public QueueTimes minus(QueueTimes other) {
    return new QueueTimes(
        acceptedAtMs, finishedAtMs, chargedMs - other.chargedMs, workMs - other.workMs, longestMs);
  }
}
