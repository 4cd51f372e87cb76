package dev.allot.shard.store;

import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;

/**
 * Spaces out the large cancels and the overdue expiry of all the shards that a peer owns. Both take
 * twice their rows' room until a compaction, and news of a fuller disk takes up to a second to
 * arrive. So in a second they get only a small part of the disk's margin.
 */
public final class Pace {
  private static final int SECONDS_PER_MARGIN = 32;
  private static final int TIMES_SLOWER_IF_TIGHT = 4;

  /** Every shard may take a step at the same moment. */
  private static final int STEPS_PER_MARGIN = 2048;

  /** The letters and writes that a page causes take several times as long as the page. */
  private static final int WORK_PER_SWEPT = 8;

  private final Loop loop;
  private final Store store;
  private double bookedUntilMs = Double.NEGATIVE_INFINITY;
  private long workBookedUntilMicros = Long.MIN_VALUE;

  public Pace(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /**
   * Books the time that a step of expiry has taken, and says how long its shard must rest. So a
   * peer has about one such step under way, and the busier it or its replicas are, the fewer it
   * takes.
   */
  public long restMsAfterWork(long micros) {
    workBookedUntilMicros = Math.max(workBookedUntilMicros, loop.nowMicros()) + micros;
    return (workBookedUntilMicros - loop.nowMicros()) / 1000;
  }

  /** One shard's pass over all its jobs, a page at a time. */
  public final class Sweep {
    private long restUntilMs = Long.MIN_VALUE;

    public void stepUnlessResting(Runnable step) {
      if (loop.nowMs() >= restUntilMs) {
        long beganMicros = loop.nowMicros();
        step.run();
        long tookMicros = loop.nowMicros() - beganMicros;
        restUntilMs = loop.nowMs() + restMsAfterWork(WORK_PER_SWEPT * tookMicros);
      }
    }
  }

  public Sweep sweep() {
    return new Sweep();
  }

  public long stepBytes() {
    return store.marginBytes() / STEPS_PER_MARGIN;
  }

  /** Books a step that has been taken, and says how long its shard must rest. So all take turns. */
  public long restMsAfter(long bytes, Room room) {
    long msPerMargin =
        1_000L * SECONDS_PER_MARGIN * (room == Room.AMPLE ? 1 : TIMES_SLOWER_IF_TIGHT);
    double nowMs = (double) loop.nowMs();
    bookedUntilMs =
        Math.max(bookedUntilMs, nowMs) + (double) bytes * msPerMargin / store.marginBytes();
    return (long) (bookedUntilMs - nowMs);
  }
}
