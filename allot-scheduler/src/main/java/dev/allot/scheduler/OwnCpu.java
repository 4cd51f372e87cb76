package dev.allot.scheduler;

import dev.allot.env.Loop;

/** How busy an owner's protocol thread has lately been. */
public final class OwnCpu {
  private static final long SPAN_MICROS = 1_000_000;

  /** Work comes in bursts, so queues form well before a thread is always busy. */
  private static final double QUEUES_FROM = 0.4;

  private static final double WORTH_SAVING_FROM = 0.15;

  /** Pacing empties the queues, and must not end as soon as it works. */
  private static final long SHORT_FOR_MS = 2_000;

  private final Loop loop;
  private long measuredAtMicros;
  private long usedMicros;
  private double busyPart;
  private long shortUntilMs = Long.MIN_VALUE;

  public OwnCpu(Loop loop) {
    this.loop = loop;
    measuredAtMicros = loop.nowMicros();
    usedMicros = loop.busyMicros();
  }

  public void measure() {
    long passedMicros = loop.nowMicros() - measuredAtMicros;
    if (passedMicros >= SPAN_MICROS) {
      long beforeMicros = usedMicros;
      usedMicros = loop.busyMicros();
      measuredAtMicros += passedMicros;
      busyPart = (double) (usedMicros - beforeMicros) / passedMicros;
    }
  }

  /** Saving leaves slots idle for a moment. If lanes ask for them all, that needs more cause. */
  public boolean worthSaving(boolean poolFull) {
    return busyPart > (poolFull ? QUEUES_FROM : WORTH_SAVING_FROM);
  }

  /** Notes that some lane's claims wait long. */
  public void claimsQueue() {
    shortUntilMs = loop.nowMs() + SHORT_FOR_MS;
  }

  /** Whether claims have lately waited long. On an idle owner, that is the fault of a link. */
  public boolean isShort() {
    return busyPart > QUEUES_FROM && loop.nowMs() < shortUntilMs;
  }
}
