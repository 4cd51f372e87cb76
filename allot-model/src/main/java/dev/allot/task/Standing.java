package dev.allot.task;

/**
 * What a task is given when its peer has more tasks than slots.
 *
 * @param weight the part of its slots that its lane pays for. Under 1 it is a borrower. Over 1 its
 *     lane is owed more than it runs.
 * @param guaranteed it runs at full speed, as its lane is within its sure share or is never slowed
 * @param modest its lane asks for no more than its share, and so goes before those with backlogs
 * @param paysFloor its lane's share pays for the {@link #FLOOR} of all its tasks, whatever its lag
 * @param usualMs how long such tasks of its lane have lately taken; 0 if that is not known
 */
public record Standing(
    float weight, boolean guaranteed, boolean modest, boolean paysFloor, long usualMs) {
  public static final float LEAST_WEIGHT = 0.001f;
  public static final float MOST_WEIGHT = 4;

  /** That of a task whose lane is given all that it asks for, which no credit may outweigh. */
  public static final float OWED_IN_FULL = 1_000;

  /** A borrower keeps this much of its slots, if its lane pays for that much. */
  public static final float FLOOR = 0.1f;

  private static final long MOST_PATIENCE_MS = 100;
  private static final long LENGTHS_IN_PATIENCE = 200;

  public Standing(float weight, boolean guaranteed, boolean modest) {
    this(weight, guaranteed, modest, weight >= FLOOR, 0);
  }

  /** The same, for a task that is due its slots whatever its lane's other tasks get. */
  public Standing owed() {
    return new Standing(Math.max(weight, MOST_WEIGHT), guaranteed, modest, paysFloor, usualMs);
  }

  public Standing usually(long ms) {
    return new Standing(weight, guaranteed, modest, paysFloor, ms);
  }

  public double paidPart() {
    return guaranteed ? 1 : Math.min(1, weight);
  }

  public double floor() {
    return paysFloor ? FLOOR : Math.min(FLOOR, weight);
  }

  /**
   * How long such a task's claim or result may wait for others to share its commit. Nobody waits
   * for one task of a backlog, and its slot is idle for a quarter of a percent on average.
   */
  public long patienceMs() {
    return modest ? 0 : Math.min(MOST_PATIENCE_MS, usualMs / LENGTHS_IN_PATIENCE);
  }
}
