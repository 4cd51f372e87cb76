package dev.allot.membership.detector;

import dev.allot.env.Loop;
import java.util.Arrays;

/**
 * Tells a peer that it is the slow one. A bad link, or too little CPU, lengthens all of its round
 * trips, but only one of each neighbour's. So it compares its own with those that they report.
 *
 * <p>A busy moment lengthens them too, and giving up shards for that only adds work. So the peer
 * must also find a cause that lasts: not one round trip is quick, or it cannot get a CPU.
 */
public final class Sluggishness {
  public static final long UNKNOWN = -1;

  /** Two seconds of beats. */
  private static final int SAMPLES = 16;

  private static final int TIMES_USUAL = 3;
  private static final long MARGIN_MS = 10;

  /** The beats that waited out a pause are forgotten sooner than this. */
  private static final long CONFIRM_MS = 2_000;

  /** A new member's own compilers and first duties take its CPU. */
  private static final long WARM_UP_MS = 10_000;

  /** A peer that works more than this is late from its duties, as its successor would be. */
  private static final double MOST_BUSY = 0.25;

  private static final double LEAST_CPU_SHARE = 0.2;
  private static final long TRIAL_EVERY_MS = 5_000;
  private static final long NEVER = Long.MIN_VALUE;

  private final Loop loop;
  private final long[] roundTripsMs = new long[SAMPLES];
  private int next;
  private long ownMs = UNKNOWN;
  private long tickLateMs;
  private long warmAtMs = NEVER;
  private long lateSinceMs = NEVER;
  private long quickestSinceMs;
  private long cpuThenMicros;
  private long nextTrialMs = NEVER;
  private boolean slow;

  public Sluggishness(Loop loop) {
    this.loop = loop;
    Arrays.fill(roundTripsMs, UNKNOWN);
  }

  void admitted() {
    warmAtMs = loop.nowMs() + WARM_UP_MS;
  }

  boolean warm() {
    return loop.nowMs() >= warmAtMs;
  }

  /**
   * A throttled peer runs in bursts, and a round trip may fit into one. Its timer shows the gaps.
   */
  public void ticked(long latenessMs) {
    tickLateMs = Math.max(0, latenessMs);
  }

  /** Only within a zone, as distance is no fault. */
  void add(long roundTripMs) {
    roundTripsMs[next] = Math.max(0, roundTripMs) + tickLateMs;
    next = (next + 1) % SAMPLES;
    quickestSinceMs = Math.min(quickestSinceMs, roundTripMs);
  }

  /** The lower quartile, which a few slow neighbours do not move. */
  public long ownMs() {
    return ownMs;
  }

  public boolean slow() {
    return slow;
  }

  /** Takes what the neighbours in its zone last gave as their {@link #ownMs}. */
  public void judge(long... neighboursMs) {
    long[] own = roundTripsMs.clone();
    Arrays.sort(own);
    ownMs = own[0] == UNKNOWN ? UNKNOWN : own[SAMPLES / 4];
    long[] others = Arrays.stream(neighboursMs).filter(ms -> ms != UNKNOWN).sorted().toArray();
    if (others.length < 2 || !warm()) {
      clear();
      return;
    }
    // It recovers only well below the limit, so that it does not come and go.
    long limitMs = TIMES_USUAL * others[others.length / 2] + (slow ? MARGIN_MS / 2 : MARGIN_MS);
    if (ownMs <= limitMs) {
      clear();
    } else if (!slow) {
      confirm(limitMs);
    }
  }

  /** A starved peer is quick again as soon as it has no duties, so it must show that it has CPU. */
  private void clear() {
    lateSinceMs = NEVER;
    if (slow && loop.nowMs() >= nextTrialMs) {
      nextTrialMs = loop.nowMs() + TRIAL_EVERY_MS;
      loop.tryCpu(share -> slow &= share < LEAST_CPU_SHARE);
    }
  }

  private void confirm(long limitMs) {
    long lateForMs = lateSinceMs == NEVER ? 0 : loop.nowMs() - lateSinceMs;
    if (lateSinceMs != NEVER && lateForMs < CONFIRM_MS) {
      return;
    }
    long cpuMicros = loop.cpuMicros();
    if (cpuMicros - cpuThenMicros < MOST_BUSY * 1000 * lateForMs) {
      slow = quickestSinceMs > limitMs;
      if (!slow) {
        loop.tryCpu(share -> slow |= share < LEAST_CPU_SHARE);
      }
    }
    lateSinceMs = loop.nowMs();
    quickestSinceMs = Long.MAX_VALUE;
    cpuThenMicros = cpuMicros;
  }
}
