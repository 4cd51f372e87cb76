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

  /** The peer's last absence, and when in it the command began to wait. */
  private long leftAtNanos;

  private long backAtNanos;
  private long blockedAtNanos;

  private long earlierBlockedNanos;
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
   * @param waitNanos how long the peer meant to be away
   * @param frozen whether the peer had left it frozen, so that it lost nothing by an absence
   */
  synchronized void look(long waitNanos, boolean frozen) {
    long now = System.nanoTime();
    if (!frozen && now - lookedAtNanos - waitNanos > LATE_NANOS) {
      earlierBlockedNanos = blockedNanos();
      leftAtNanos = lookedAtNanos;
      backAtNanos = now;
      blockedAtNanos = now;
    }
    lookedAtNanos = now;
  }

  /** Counts the peer's last absence as held up, from that long after the command's start. */
  synchronized void blockedAfter(long lifeNanos) {
    blockedSince(beganAtNanos + lifeNanos);
  }

  /** Counts the peer's last absence as held up, from that moment on. */
  synchronized void blockedSince(long atNanos) {
    blockedAtNanos =
        leftAtNanos + Math.clamp(atNanos - leftAtNanos, 0, blockedAtNanos - leftAtNanos);
  }

  private long blockedNanos() {
    long untilNanos =
        endedAtNanos != 0 && endedAtNanos - backAtNanos < 0 ? endedAtNanos : backAtNanos;
    return earlierBlockedNanos + Math.max(0, untilNanos - blockedAtNanos);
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
    return TimeUnit.NANOSECONDS.toMicros(Math.max(0, untilNanos - askedAtNanos) + blockedNanos());
  }

  /** 0 if its end was not seen. */
  synchronized long endedAgoMicros() {
    return endedAtNanos == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - endedAtNanos);
  }
}
