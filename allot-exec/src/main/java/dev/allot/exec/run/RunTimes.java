package dev.allot.exec.run;

import java.util.concurrent.TimeUnit;

/** Tells a command's own time from its peer's, which may be stopped or starved at any moment. */
final class RunTimes {
  /** A look that is later than this shows that the peer stood still. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long askedAtNanos = System.nanoTime();
  private long beganAtNanos;
  private long endedAtNanos;
  private long lookedAtNanos;
  private long absenceNanos;
  private long blockedNanos;
  private boolean began;

  /** For time that it was frozen before it began, which is no fault of the peer. */
  synchronized void postpone(long nanos) {
    askedAtNanos += nanos;
  }

  synchronized void begin() {
    began = true;
    beganAtNanos = System.nanoTime();
    lookedAtNanos = beganAtNanos;
  }

  /**
   * Nothing tells when a pipe filled, so the peer's whole absence counts in the command's favour.
   * The stop may have come just after the pipes were read, and so the next look counts too.
   *
   * @param waitNanos how long the peer meant to be away
   * @param blocked whether the command was found behind a full pipe, or frozen for the absence
   */
  synchronized void look(long waitNanos, boolean blocked) {
    long now = System.nanoTime();
    long lateNanos = now - lookedAtNanos - waitNanos > LATE_NANOS ? now - lookedAtNanos : 0;
    blockedNanos += blocked ? absenceNanos + lateNanos : 0;
    absenceNanos = blocked ? 0 : lateNanos;
    lookedAtNanos = now;
  }

  /**
   * Returns when it ended.
   *
   * @param lifeNanos as the cell timed it. A duration, since a library may shift the peer's clock.
   */
  synchronized long end(long lifeNanos) {
    beganAtNanos += Math.min(0, System.nanoTime() - beganAtNanos - lifeNanos);
    endedAtNanos = beganAtNanos + lifeNanos;
    return endedAtNanos;
  }

  synchronized long heldUpMicros() {
    long untilNanos = began ? beganAtNanos : System.nanoTime();
    return TimeUnit.NANOSECONDS.toMicros(Math.max(0, untilNanos - askedAtNanos) + blockedNanos);
  }

  /** 0 if its end was not seen. */
  synchronized long endedAgoMicros() {
    return endedAtNanos == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - endedAtNanos);
  }
}
