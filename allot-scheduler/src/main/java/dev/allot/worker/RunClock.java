package dev.allot.worker;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Meters a run whose speed changes. It can be read for a moment that has passed, as a peer that was
 * stopped learns late that a command ended.
 */
final class RunClock {
  /** A peer that wakes may end and start this many tasks before it comes to this one. */
  private static final int CHANGES_KEPT = 128;

  private final Deque<Reading> changes = new ArrayDeque<>(1);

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
    private Reading at(long micros, double nextSpeed, boolean nextPaused) {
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
  }

  RunClock(long nowMicros) {
    changes.add(new Reading(nowMicros, 1, false, 0, 0, 0, 0));
  }

  void change(long nowMicros, double speed, boolean paused) {
    changes.addFirst(changes.getFirst().at(nowMicros, speed, paused));
    if (changes.size() > CHANGES_KEPT) {
      changes.removeLast();
    }
  }

  Reading at(long micros) {
    Reading from = changes.getLast();
    for (Reading change : changes) {
      if (change.atMicros <= micros) {
        from = change;
        break;
      }
    }
    return from.at(micros, from.speed, from.paused);
  }
}
