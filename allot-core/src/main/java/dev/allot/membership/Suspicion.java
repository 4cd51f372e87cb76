package dev.allot.membership;

/**
 * A voter's count-down to one suspect's removal, on the clock of {@link Probation}.
 *
 * <p>A starved peer can be as silent as a stopped one for a long time, so silence alone removes
 * nobody. The proposer first probes the suspect's process, and each sign that it is only slow
 * starts the count again.
 */
final class Suspicion {
  /** With the 2 s that suspicion takes, this is 15 s of silence. */
  private static final long REMOVE_AFTER_MS = 13_000;

  /** A peer whose protocol hangs answers probes too, and its holdings must be back within 60 s. */
  private static final long LONGEST_MS = 45_000;

  /** Leaves a probe the time to fail before the removal is due. */
  private static final long PROBE_EVERY_MS = 4000;

  private final long epoch;
  private final long sinceMs;
  private long workedAtMs;
  private long excusedAtMs;
  private long nextProbeAtMs;
  private boolean probing;

  /** Whether anything has shown, since it was last excused, that slowness is not the cause. */
  private boolean notJustSlow;

  Suspicion(long epoch, long nowMs) {
    this.epoch = epoch;
    sinceMs = nowMs;
    workedAtMs = nowMs;
    excuse(nowMs);
  }

  long epoch() {
    return epoch;
  }

  long ageMs(long nowMs) {
    return nowMs - sinceMs;
  }

  private void excuse(long nowMs) {
    excusedAtMs = nowMs;
    nextProbeAtMs = nowMs + PROBE_EVERY_MS;
    notJustSlow = false;
  }

  /** A suspect that pleads needs no probe. If nothing is slow, its trouble is a partial cut. */
  void pleaded(boolean slow, long nowMs) {
    if (slow) {
      excuse(nowMs);
    } else {
      nextProbeAtMs = nowMs + PROBE_EVERY_MS;
      notJustSlow = true;
    }
  }

  /** Its protocol runs, if slowly. It will be restored, so this cannot go on for ever. */
  void pleadedStarvation(long nowMs) {
    workedAtMs = nowMs;
  }

  boolean probeDue(long nowMs) {
    return !probing && nowMs >= nextProbeAtMs;
  }

  void probeBegan(long nowMs) {
    probing = true;
    nextProbeAtMs = nowMs + PROBE_EVERY_MS;
  }

  void probeEnded(boolean running, long nowMs) {
    probing = false;
    if (running) {
      excuse(nowMs);
    } else {
      notJustSlow = true;
    }
  }

  /** Whether only the lack of a probe may stand in the way of its removal. */
  boolean ranOut(long nowMs) {
    return nowMs - excusedAtMs >= REMOVE_AFTER_MS || hung(nowMs);
  }

  boolean warrantsRemoval(long nowMs) {
    return ranOut(nowMs) && (notJustSlow || hung(nowMs));
  }

  private boolean hung(long nowMs) {
    return nowMs - workedAtMs >= LONGEST_MS;
  }
}
