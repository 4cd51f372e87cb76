package dev.allot.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * Meters a run whose speed changes. It can be read for any moment that has passed, as a peer that
 * was stopped learns late that a command ended. It stands still from the end of the run's lease.
 */
final class RunClock {
  /** Up to this many changes, every reading is exact. */
  private static final int THINNED_FROM = 128;

  /**
   * A change is forgotten only if its neighbours are this much closer to each other than to now.
   */
  private static final int AGE_PER_GAP = 8;

  /** The oldest first. */
  private List<Reading> changes = new ArrayList<>(1);

  private final LongSupplier leaseEndMicros;
  private int thinAt = THINNED_FROM;

  /**
   * The sums at one moment, and how they went on from there.
   *
   * @param activeMicros the time for which it was not paused
   * @param givenMicros that time, each part of it multiplied by the speed
   */
  record Reading(
      long atMicros,
      double speed,
      boolean paused,
      long activeMicros,
      double givenMicros,
      long slowedMicros,
      long pausedMicros) {
    private Reading then(long micros, double nextSpeed, boolean nextPaused) {
      long passed = Math.max(0, micros - atMicros);
      long active = paused ? 0 : passed;
      return new Reading(
          micros,
          nextSpeed,
          nextPaused,
          activeMicros + active,
          givenMicros + speed * active,
          slowedMicros + (speed < 1 ? active : 0),
          pausedMicros + passed - active);
    }

    private Reading towards(Reading next, double part) {
      return new Reading(
          atMicros + Math.round(part * (double) (next.atMicros - atMicros)),
          speed,
          paused,
          activeMicros + Math.round(part * (double) (next.activeMicros - activeMicros)),
          givenMicros + part * (next.givenMicros - givenMicros),
          slowedMicros + Math.round(part * (double) (next.slowedMicros - slowedMicros)),
          pausedMicros + Math.round(part * (double) (next.pausedMicros - pausedMicros)));
    }
  }

  RunClock(long nowMicros, LongSupplier leaseEndMicros) {
    this.leaseEndMicros = leaseEndMicros;
    changes.add(new Reading(nowMicros, 1, false, 0, 0, 0, 0));
  }

  /**
   * Goes on from a reading of an earlier process's clock, and stands still from that later time.
   * The command may have ended before its last pause, which must not be spread over its run.
   */
  void resume(Reading saved, long pausedForMicros, long frozenAtMicros) {
    changes.add(
        new Reading(
            saved.atMicros - pausedForMicros,
            saved.speed,
            saved.paused,
            saved.activeMicros,
            saved.givenMicros,
            saved.slowedMicros,
            saved.pausedMicros - pausedForMicros));
    changes.add(saved.then(frozenAtMicros, saved.speed, true));
  }

  void change(long nowMicros, double speed, boolean paused) {
    followLease(nowMicros);
    changes.add(changes.getLast().then(nowMicros, speed, paused));
    if (changes.size() > thinAt) {
      thin(nowMicros);
    }
  }

  private void followLease(long micros) {
    Reading last = changes.getLast();
    long endMicros = Math.max(last.atMicros, leaseEndMicros.getAsLong());
    if (!last.paused && micros > endMicros) {
      changes.add(last.then(endMicros, last.speed, true));
    }
  }

  Reading at(long micros) {
    followLease(micros);
    Reading last = changes.getLast();
    return micros >= last.atMicros
        ? last.then(micros, last.speed, last.paused)
        : when(Reading::atMicros, (double) micros, last);
  }

  long pausedForMicros(Reading now) {
    return now.atMicros - when(Reading::activeMicros, (double) now.activeMicros, now).atMicros;
  }

  /** The first moment at which a sum had reached the value, or {@code until} if it had not. */
  Reading when(ToDoubleFunction<Reading> sum, double value, Reading until) {
    if (sum.applyAsDouble(until) < value) {
      return until;
    }
    Reading after = until;
    for (Reading before : changes.reversed()) {
      double from = sum.applyAsDouble(before);
      if (from < value) {
        return before.towards(after, (value - from) / (sum.applyAsDouble(after) - from));
      }
      after = before;
    }
    return after;
  }

  /** Leaves a few hundred. The sums that stay are exact, and so is a long wait, as for the peer. */
  private void thin(long nowMicros) {
    List<Reading> kept = new ArrayList<>(changes.subList(0, 1));
    for (int i = 1; i < changes.size() - 1; i++) {
      long nextMicros = changes.get(i + 1).atMicros;
      if (AGE_PER_GAP * (nextMicros - kept.getLast().atMicros) > nowMicros - nextMicros) {
        kept.add(changes.get(i));
      }
    }
    kept.add(changes.getLast());
    changes = kept;
    thinAt = kept.size() + THINNED_FROM;
  }
}
