package dev.allot.exec.run;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The clock for all of a run's deadlines. It stands while the run is frozen, as an orphan is, and
 * while its peer is out of touch. Any thread may read it. See journal/run-phase-and-clock.md.
 */
final class OwnClock extends Ticker {
  private final Ticker inTouch;
  private final LongSupplier keptFromCpuMs;

  /** Under earlier processes of its peer, before this clock began. */
  private final long keptEarlierMs;

  private long nanos;
  private long lookedAtNanos;

  /** A recovered run has lost time before this clock began, so this may begin below 0. */
  private long unslowedNanos = Long.MIN_VALUE;

  private boolean frozen;
  private boolean ended;

  OwnClock(Ticker inTouch, LongSupplier keptFromCpuMs) {
    this.inTouch = inTouch;
    this.keptFromCpuMs = keptFromCpuMs;
    keptEarlierMs = keptFromCpuMs.getAsLong();
    lookedAtNanos = inTouch.read();
  }

  @Override
  public synchronized long read() {
    long now = inTouch.read();
    nanos += frozen ? 0 : now - lookedAtNanos;
    lookedAtNanos = now;
    return nanos;
  }

  synchronized void setFrozen(boolean next) {
    var _ = read();
    frozen = next && !ended;
  }

  /** With no process left, a freeze holds nothing up. */
  synchronized void end() {
    ended = true;
    setFrozen(false);
  }

  /** The same clock, less the time that slowing has cost. It is for limits on the run's work. */
  Ticker unslowed() {
    return new Ticker() {
      @Override
      public long read() {
        return readUnslowed();
      }
    };
  }

  /** The cost is measured a little late, and the clock must not go back for that. */
  private synchronized long readUnslowed() {
    long lostNanos = TimeUnit.MILLISECONDS.toNanos(keptFromCpuMs.getAsLong() - keptEarlierMs);
    unslowedNanos = Math.max(unslowedNanos, read() - lostNanos);
    return unslowedNanos;
  }
}
