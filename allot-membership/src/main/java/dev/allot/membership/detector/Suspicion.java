package dev.allot.membership.detector;

/**
 * A voter's count-down to one suspect's removal, on the clock of {@link RemovalPolicy}.
 *
 * <p>A starved peer can be as silent as a stopped one for a long time, so silence alone removes
 * nobody. The proposer first probes the suspect's process, and each sign that it is only slow
 * starts the count again.
 */
final class Suspicion {
  /** With the 2 s that suspicion takes, this is 15 s of silence. */
  private static final long REMOVE_AFTER_MS = 13_000;

  /** A peer whose protocol hangs answers probes too, so they excuse it only for this long. */
  private static final long HUNG_AFTER_MS = 40_000;

  /** Where several are starved, a backlog is far likelier than a hang. */
  private static final long HUNG_IN_A_CROWD_AFTER_MS = 180_000;

  /** Leaves a probe the time to fail before the removal is due. */
  private static final long PROBE_EVERY_MS = 4000;

  private final long epoch;
  private final long sinceMs;
  private long excusedAtMs;
  private long nextProbeAtMs;
  private boolean probing;

  /**
   * For how long this voter itself has been excusing it. Pleas go only to the proposer, so a voter
   * that takes over knows nothing of the time before.
   */
  private long excusedForMs;

  /** Whether anything has shown, since it was last excused, that slowness is not the cause. */
  private boolean notJustSlow;

  Suspicion(long epoch, long nowMs) {
    this.epoch = epoch;
    sinceMs = nowMs;
    excusedAtMs = nowMs;
    nextProbeAtMs = nowMs + PROBE_EVERY_MS;
  }

  long epoch() {
    return epoch;
  }

  long ageMs(long nowMs) {
    return nowMs - sinceMs;
  }

  private void excuse(long nowMs) {
    excusedForMs += Math.min(nowMs - excusedAtMs, 2 * PROBE_EVERY_MS);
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
  void pleadedStarvation() {
    excusedForMs = 0;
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

  /** Whether it is time for a proposer to weigh its removal. */
  boolean ranOut(long nowMs) {
    return nowMs - excusedAtMs >= REMOVE_AFTER_MS || hung(false);
  }

  boolean warrantsRemoval(boolean crowded, long nowMs) {
    return (notJustSlow && nowMs - excusedAtMs >= REMOVE_AFTER_MS) || hung(crowded);
  }

  private boolean hung(boolean crowded) {
    return excusedForMs >= (crowded ? HUNG_IN_A_CROWD_AFTER_MS : HUNG_AFTER_MS);
  }
}
