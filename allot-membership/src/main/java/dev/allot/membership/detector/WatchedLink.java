package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import dev.allot.membership.message.MembershipMessage.Beat;
import dev.allot.membership.message.MembershipMessage.Delays;
import dev.allot.view.Member;
import org.jspecify.annotations.Nullable;

/** One member that this peer watches. It counts as heard only if it hears this peer too. */
final class WatchedLink {
  /** The longest gap between two beats on a link, on a peer that is not strained. */
  static final long PERIOD_MS = 1000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Member member;
  private @Nullable Beat last;
  private long receivedAtMs;
  private long dueAtMs;
  private long confirmedAtMs = NEVER;
  private long refusedAtMs = NEVER;
  private long neededAtMs = NEVER;
  private long accusedAtMs = NEVER;

  /** When it was first asked for an answer that it still owes. */
  private long askedAtMs = NEVER;

  private long probedAtMs = NEVER;
  private boolean probing;

  WatchedLink(Member member, long dueAtMs) {
    this.member = member;
    this.dueAtMs = dueAtMs;
  }

  Member member() {
    return member;
  }

  void receive(Beat beat, long nowMs) {
    if (last != null && beat.sentAtMs() < last.sentAtMs()) {
      return;
    }
    last = beat;
    receivedAtMs = nowMs;
    if (beat.heldMs() >= 0) {
      confirmedAtMs = beat.echoMs();
      askedAtMs = NEVER;
      dueAtMs = Math.min(nowMs, beat.echoMs() + PERIOD_MS) + beat.nextInMs();
    }
  }

  long echoMs() {
    return last == null ? 0 : last.sentAtMs();
  }

  long heldMs(long nowMs) {
    return last == null ? -1 : nowMs - receivedAtMs;
  }

  long reportedRoundTripMs() {
    return last == null ? Sluggishness.UNKNOWN : last.roundTripMs();
  }

  @Nullable Delays reportedDelays() {
    return last == null ? null : last.delays();
  }

  long dueAtMs() {
    return dueAtMs;
  }

  /** Whether it has answered a beat that this peer sent at that time or later. */
  boolean confirmedSince(long sinceMs) {
    return confirmedAtMs >= sinceMs;
  }

  void refusedAt(long nowMs) {
    if (!refused()) {
      refusedAtMs = nowMs;
    }
  }

  boolean refused() {
    return refusedAtMs > confirmedAtMs;
  }

  long refusedAtMs() {
    return refusedAtMs;
  }

  boolean everConfirmed() {
    return confirmedAtMs != NEVER;
  }

  void expectBy(long atMs) {
    dueAtMs = Math.min(dueAtMs, atMs);
  }

  void askedAt(long nowMs) {
    if (!owesAnswer()) {
      askedAtMs = nowMs;
    }
  }

  boolean owesAnswer() {
    return askedAtMs != NEVER;
  }

  /** When the answer that it owes was due, given how much longer it last asked to be given. */
  long answerDueAtMs() {
    return askedAtMs + Math.max(0, requireNonNull(last).nextInMs() - PERIOD_MS);
  }

  /** Whether it has owed an answer since that time, and has not been probed for it. */
  boolean probeDue(long askedByMs) {
    return everConfirmed()
        && owesAnswer()
        && askedAtMs <= askedByMs
        && !probing
        && probedAtMs < askedAtMs;
  }

  void probeBegan(long nowMs) {
    probedAtMs = nowMs;
    probing = true;
  }

  void probeEnded() {
    probing = false;
  }

  /** Whether the probe that the owed answer set off is still out. */
  boolean owesProbe() {
    return probing && probedAtMs >= askedAtMs;
  }

  long probedAtMs() {
    return probedAtMs;
  }

  void neededAt(long nowMs) {
    neededAtMs = nowMs;
  }

  boolean neededSince(long sinceMs) {
    return neededAtMs >= sinceMs;
  }

  void accusedAt(long nowMs) {
    accusedAtMs = nowMs;
  }

  boolean accusedSince(long sinceMs) {
    return accusedAtMs >= sinceMs;
  }
}
