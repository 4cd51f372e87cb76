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

  /**
   * A page's letters and writes take about six times as long, and all may have a quarter of the
   * loop.
   */
  private static final int WORK_PER_SWEPT = 24;

  // What takes longer has met a stall, which says nothing of its cost. See
  // journal/chores-of-an-old-pool.md.
  private static final long LONGEST_PAGE_MICROS = 100_000;
  private static final long LONGEST_EXPIRY_MICROS = 1_000_000;

  /** A page is expected to take at most twice what the one before was, and this. */
  private static final long PAGE_GROWTH_MICROS = 5_000;

  private final Loop loop;
  private final Store store;
  private double bookedUntilMs = Double.NEGATIVE_INFINITY;
  private long expiryBookedUntilMicros = Long.MIN_VALUE;
  private long sweepsBookedUntilMicros = Long.MIN_VALUE;
  private long expectedPageMicros;

  public Pace(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /**
   * Books the time that a step of expiry has taken, and says how long its shard must rest. So a
   * peer has about two such steps under way, and the busier it or its replicas are, the fewer it
   * takes.
   */
  public long restMsAfterExpiry(long micros) {
    expiryBookedUntilMicros =
        Math.max(expiryBookedUntilMicros, loop.nowMicros())
            + Math.min(micros, LONGEST_EXPIRY_MICROS) / 2;
    return (expiryBookedUntilMicros - loop.nowMicros()) / 1000;
  }

  /** One shard's pass over all its jobs, a page at a time. All such take turns. */
  public final class Sweep {
    private boolean inLine;
    private long turnAtMicros;
    private long bookedMicros;

    public void stepUnlessResting(Runnable step) {
      long beganMicros = loop.nowMicros();
      // It books before its step, or all shards would take their first at once.
      if (!inLine) {
        inLine = true;
        turnAtMicros = Math.max(sweepsBookedUntilMicros, beganMicros);
        bookedMicros = WORK_PER_SWEPT * expectedPageMicros;
        sweepsBookedUntilMicros = turnAtMicros + bookedMicros;
      }
      if (beganMicros >= turnAtMicros) {
        inLine = false;
        step.run();
        long tookMicros = Math.min(loop.nowMicros() - beganMicros, LONGEST_PAGE_MICROS);
        expectedPageMicros = Math.min(tookMicros, 2 * expectedPageMicros + PAGE_GROWTH_MICROS);
        sweepsBookedUntilMicros += WORK_PER_SWEPT * tookMicros - bookedMicros;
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
