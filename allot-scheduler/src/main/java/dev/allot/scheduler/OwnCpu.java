package dev.allot.scheduler;

import dev.allot.env.Loop;

/** How busy an owner's protocol thread has lately been. */
public final class OwnCpu {
  private static final long SPAN_MICROS = 1_000_000;

  /** Work comes in bursts, so queues form well before a thread is always busy. */
  private static final double BUSY_FROM = 0.4;

  private final Loop loop;
  private long measuredAtMicros;
  private long usedMicros;
  private boolean busy;

  public OwnCpu(Loop loop) {
    this.loop = loop;
    measuredAtMicros = loop.nowMicros();
    usedMicros = loop.cpuMicros();
  }

  public void measure() {
    long passedMicros = loop.nowMicros() - measuredAtMicros;
    if (passedMicros >= SPAN_MICROS) {
      long beforeMicros = usedMicros;
      usedMicros = loop.cpuMicros();
      measuredAtMicros += passedMicros;
      busy = usedMicros - beforeMicros > BUSY_FROM * passedMicros;
    }
  }

  public boolean busy() {
    return busy;
  }
}
