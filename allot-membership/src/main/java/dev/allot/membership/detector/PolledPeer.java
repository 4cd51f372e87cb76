package dev.allot.membership.detector;

/** How one peer has answered a sentinel's polls. */
final class PolledPeer {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** By then its link is open, and a new process is past its first stalls. */
  private static final int ANSWERS_UNTIL_KNOWN = 2;

  /** A longer silence that the pool has not acted on is only this link's. */
  private static final long UNKNOWN_AFTER_MS = 5000;

  /** Answers that a stall held up differ by the time between their polls, which is more. */
  private static final long ALIKE_WITHIN_MS = 15;

  private static final int ALIKE_UNTIL_STEADY = 3;

  private long lastTookMs;
  private int alike;
  private long polledAtMs = NEVER;
  private long owesSinceMs = NEVER;
  private long roundTripMs;
  private int answers;

  void polledAt(long nowMs) {
    polledAtMs = nowMs;
    if (!owes()) {
      owesSinceMs = nowMs;
    }
  }

  /** Returns for how long it had owed this answer, or an earlier one. */
  long answered(long echoMs, long nowMs) {
    long owedMs = owedForMs(nowMs);
    long tookMs = nowMs - echoMs;
    alike =
        Math.abs(tookMs - lastTookMs) <= ALIKE_WITHIN_MS
            ? Math.min(alike + 1, ALIKE_UNTIL_STEADY)
            : 1;
    lastTookMs = tookMs;
    // Unless it is steady it rises slowly, so that it measures the distance and not a stall.
    roundTripMs =
        answers == 0 || alike == ALIKE_UNTIL_STEADY
            ? tookMs
            : Math.min(tookMs, roundTripMs + roundTripMs / 4 + 5);
    answers = Math.min(answers + 1, ANSWERS_UNTIL_KNOWN);
    owesSinceMs = NEVER;
    return Math.max(owedMs, tookMs);
  }

  boolean owes() {
    return owesSinceMs != NEVER;
  }

  private long owedForMs(long nowMs) {
    return owes() ? nowMs - owesSinceMs : 0;
  }

  /** By how much the answer that it owes is later than its distance explains. */
  long overdueMs(long nowMs) {
    return owedForMs(nowMs) - roundTripMs;
  }

  /** Whether its silence would be news. */
  boolean known(long nowMs) {
    return answers == ANSWERS_UNTIL_KNOWN && owedForMs(nowMs) < UNKNOWN_AFTER_MS;
  }

  long polledAtMs() {
    return polledAtMs;
  }

  long roundTripMs() {
    return roundTripMs;
  }
}
