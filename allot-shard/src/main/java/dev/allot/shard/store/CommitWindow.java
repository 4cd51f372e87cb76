package dev.allot.shard.store;

/**
 * Limits the new tasks that are on their way to a shard's disks, as every lane's writes queue
 * behind them. The window is what a high rate needs at the commit time of a lightly loaded shard.
 * So distance and slow syncs widen it, and a queue of the shard's own making does not.
 */
public final class CommitWindow {
  // In the units of NewTask.cost.
  private static final int LEAST = 250;
  private static final int PER_MS_OF_COMMIT = 150;

  // A commit that takes this much longer means a queue, or slower disks. Draining tells which.
  private static final double SLOW_TIMES_USUAL = 4;
  private static final double SLOW_EXTRA_MS = 20;

  private static final double SMOOTHING = 0.25;

  /** Half of that at which the log stops serving every lane. */
  private static final long MAX_BYTES = 8 << 20;

  private final ShardBatch batch;
  private long uncommitted;
  private double lightMs = Double.NaN;
  private double latestMs;
  private boolean draining = true;

  public CommitWindow(ShardBatch batch) {
    this.batch = batch;
  }

  public boolean hasRoom() {
    double window = draining ? LEAST : Math.max(LEAST, lightMs * PER_MS_OF_COMMIT);
    return uncommitted < window && batch.uncommittedBytes() < MAX_BYTES;
  }

  public boolean light() {
    return uncommitted < LEAST && hasRoom();
  }

  /** How long an admission has lately taken to commit. */
  public double commitMs() {
    return latestMs;
  }

  /** Answers whether the load is light. */
  public boolean begin(int cost) {
    uncommitted += cost;
    return uncommitted - cost < LEAST;
  }

  public void end(int cost, boolean light, double tookMs) {
    uncommitted -= cost;
    latestMs += SMOOTHING * (tookMs - latestMs);
    if (light) {
      lightMs = Double.isNaN(lightMs) ? tookMs : lightMs + SMOOTHING * (tookMs - lightMs);
      draining = false;
    } else if (tookMs > SLOW_TIMES_USUAL * lightMs + SLOW_EXTRA_MS) {
      draining = true;
    }
  }
}
