package dev.allot.shard.job;

/**
 * What is left of a job, or of a part of it. Shards drop their parts one by one, from the last of
 * these kinds to the first, so that what is left of a job that failed never looks like a success.
 */
public enum Remains {
  NOTHING,
  /** Only counts, with a task that did not succeed. */
  FAILURES,
  /** Only counts, and in some part every task succeeded. */
  SUCCESSES,
  /** Only counts, which stay for a task that waits for it, unless the name is used again. */
  AWAITED,
  /** An unfinished task or a result. */
  CURRENT;

  /** Whether no part may go, so that the counts are whole. */
  public boolean kept() {
    return compareTo(AWAITED) >= 0;
  }

  public Remains plus(Remains other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
