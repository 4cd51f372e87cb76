package dev.allot.worker;

/**
 * Meters a run whose speed changes. It can be read for a moment that has passed, as a peer that was
 * stopped learns late that a command ended.
 */
final class RunClock {
  /** Anything shorter is no stop of the peer, and not worth going back for. */
  static final long STOP_MICROS = 100_000;

  private Reading latest;

  /** The start of the last stretch that was long enough to hold a stop. */
  private Reading beforeLongStretch;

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

  RunClock(long nowMicros, double speed) {
    latest = new Reading(nowMicros, speed, false, 0, 0, 0, 0);
    beforeLongStretch = latest;
  }

  void change(long nowMicros, double speed, boolean paused) {
    if (nowMicros - latest.atMicros >= STOP_MICROS) {
      beforeLongStretch = latest;
    }
    latest = latest.at(nowMicros, speed, paused);
  }

  Reading at(long micros) {
    Reading from = latest.atMicros - micros >= STOP_MICROS ? beforeLongStretch : latest;
    return from.at(micros, from.speed, from.paused);
  }
}
