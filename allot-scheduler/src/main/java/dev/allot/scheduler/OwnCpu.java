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

  // The claims in transit are ahead of an urgent task at every hop, and a thread that is this busy
  // gains nothing by more of them. See journal/short-turns.md.
  private static final double SATURATED_FROM = 0.85;
  private static final double LEAST_TRANSIT_MS = 100;
  private static final double MOST_TRANSIT_MS = 1_000;
  private static final double NARROWED = 0.25;
  private static final double WIDENED = 1.5;

  private final Loop loop;
  private long measuredAtMicros;
  private long usedMicros;
  private long usedCpuMicros;
  private double busyPart;
  private double allowedTransitMs = MOST_TRANSIT_MS;
  private long holdsBackUntilMs = Long.MIN_VALUE;
  private long shortUntilMs = Long.MIN_VALUE;

  public OwnCpu(Loop loop) {
    this.loop = loop;
    measuredAtMicros = loop.nowMicros();
    usedMicros = loop.busyMicros();
    usedCpuMicros = loop.cpuMicros();
  }

  public void measure() {
    long passedMicros = loop.nowMicros() - measuredAtMicros;
    if (passedMicros >= SPAN_MICROS) {
      long busyMicros = loop.busyMicros() - usedMicros;
      long cpuMicros = loop.cpuMicros() - usedCpuMicros;
      usedMicros += busyMicros;
      usedCpuMicros += cpuMicros;
      measuredAtMicros += passedMicros;
      busyPart = (double) busyMicros / passedMicros;
      double factor =
          busyPart > SATURATED_FROM
              ? NARROWED
              : StrictMath.pow(WIDENED, (double) passedMicros / SPAN_MICROS);
      // Fewer claims do not shorten its waits for a core, and would only make smaller batches.
      // The square was chosen by trial: journal/young-peers-rate.md.
      double slowness = Math.max(1, (double) busyMicros / Math.max(1, cpuMicros));
      double leastMs = Math.min(MOST_TRANSIT_MS, LEAST_TRANSIT_MS * slowness * slowness);
      allowedTransitMs = Math.clamp(factor * allowedTransitMs, leastMs, MOST_TRANSIT_MS);
    }
  }

  /** It widens again while the thread has time to spare, as with slow disks or distant workers. */
  public double allowedTransitMs() {
    return allowedTransitMs;
  }

  /** Notes that a task was not started, as its lane's claims take longer than that. */
  public void claimHeldBack() {
    if (allowedTransitMs < MOST_TRANSIT_MS) {
      holdsBackUntilMs = loop.nowMs() + SHORT_FOR_MS;
    }
  }

  /** Whether starts have lately been held back to spare this thread. */
  public boolean holdsBack() {
    return loop.nowMs() < holdsBackUntilMs;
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
