package dev.allot.shard.claim;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Attempt;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.shard.model.Claim;
import dev.allot.spec.RunPolicy;
import dev.allot.task.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a task waits for another attempt, by whose fault the last one ended. */
public final class Retries {
  static final String PEER_REMOVED = "its peer was removed";
  static final String PEER_STOPPED = "its peer was stopped";

  private static final int MAX_PEER_FAULTS = 3;
  private static final int SUSPECT_AFTER_LOSSES = 3;

  /** Longer than it takes to remove a peer that hangs. */
  private static final long SUSPECT_WITHIN_MS = 300_000;

  /**
   * On a full pool a broken peer has the only free slots, and draws the same task again and again.
   * That counts as one fault, up to this many attempts, which take it three hours.
   */
  private static final int MAX_LAUNCHES = 200;

  /** The task may itself be what no peer has room for. */
  private static final int MAX_EVICTIONS = 20;

  /** An evicted task is the youngest when it runs again, so it could be the victim for ever. */
  private static final int SPARED_AFTER_EVICTIONS = 10;

  private static final long FIRST_PAUSE_MS = 250;
  private static final long MAX_PAUSE_MS = 30_000;

  /** A task that no other peer has taken for this long may go back. */
  private static final long ELSEWHERE_MS = 10_000;

  /** A peer that loses the store again and again would use up a task's launches. */
  private static final int OUTAGES_EXCUSED = 3;

  /** It doubles twice with each attempt. Its job's end cuts it short, so it may be long. */
  private static final long FIRST_EARLY_PAUSE_MS = 15_000;

  private static final long MAX_EARLY_PAUSE_MS = 600_000;

  private Retries() {}

  /** The claim as it waits again, or null if this outcome is the task's result. */
  static @Nullable Claim after(Claim claim, Outcome outcome, RunPolicy policy) {
    return switch (outcome.kind()) {
      case GIVEN_BACK -> claim.givenBack();
      case RAN -> {
        boolean retriesLeft = claim.failures() < policy.retriesOrDefault();
        boolean failed = outcome.ending() == Task.State.FAILED;
        boolean again = (failed && retriesLeft) || outcome.cause() == Outcome.Cause.REQUEUED;
        yield again ? claim.failed(outcome.meteredMs(), outcome.cpuMs()) : null;
      }
      case PEER_FAULT -> {
        // The task itself may be what breaks its only peer, and each attempt is free.
        boolean sameFault = claim.workerTriedBefore() && claim.attempts().size() < MAX_EVICTIONS;
        yield policy.runsAtMostOnce()
            ? null
            : sameFault ? claim.blameless() : afterPeerFault(claim);
      }
      case NOT_LAUNCHED -> {
        boolean sameFault = claim.workerTriedBefore() && claim.attempts().size() < MAX_LAUNCHES;
        yield sameFault ? claim.blameless() : afterPeerFault(claim);
      }
      case DECLINED ->
          claim.attempts().size() < MAX_LAUNCHES || outcome.cause() == Outcome.Cause.TOO_EARLY
              ? claim.blameless()
              : null;
      case EVICTED ->
          policy.runsAtMostOnce() || claim.evictions() + 1 >= MAX_EVICTIONS
              ? null
              : claim.evicted();
      case PREEMPTED -> claim.evicted();
    };
  }

  /** Whether this attempt may be evicted for the sake of the shares. */
  static boolean preemptible(Claim claim, RunPolicy policy, boolean laneOptsIn) {
    return (laneOptsIn || policy.asksToBePreemptible())
        && !policy.runsAtMostOnce()
        && claim.evictions() < SPARED_AFTER_EVICTIONS;
  }

  /** The last of these attempts, if it was evicted for the sake of the shares. */
  public static @Nullable Attempt justPreempted(@Nullable List<Attempt> ends) {
    return lastIfEndedBy(Outcome.Cause.PREEMPTED, ends);
  }

  private static @Nullable Attempt lastIfEndedBy(
      Outcome.Cause cause, @Nullable List<Attempt> ends) {
    Attempt last = ends == null || ends.isEmpty() ? null : ends.getLast();
    return last != null
            && last.exitCode() == null
            && last.reason() != null
            && last.reason().startsWith(cause.reason)
        ? last
        : null;
  }

  /** How long a task waits after this outcome before it may start again. */
  static long pauseMs(Claim again, Outcome outcome) {
    return switch (outcome.kind()) {
      case RAN -> pauseMs(again.failures());
      case EVICTED -> pauseMs(again.evictions());
      case DECLINED -> cameTooEarly(again.ends()) ? earlyPauseMs(again.attempts().size()) : 0;
      default -> 0;
    };
  }

  private static long earlyPauseMs(int attempts) {
    return Math.min(
        MAX_EARLY_PAUSE_MS, (long) Math.scalb((double) FIRST_EARLY_PAUSE_MS, 2 * (attempts - 1)));
  }

  /** Whether the last of these attempts found that a job whose files it takes had not ended. */
  public static boolean cameTooEarly(@Nullable List<Attempt> ends) {
    return lastIfEndedBy(Outcome.Cause.TOO_EARLY, ends) != null;
  }

  /** It doubles each time, so that a few retries outlast a passing fault. */
  private static long pauseMs(int times) {
    return Math.min(MAX_PAUSE_MS, (long) Math.scalb((double) FIRST_PAUSE_MS, times - 1));
  }

  /**
   * What is left of the pause of a task whose last peers all fell soon after they took it. It may
   * be the cause, and must not take down peer after peer. It may be innocent, and must not fail.
   */
  static long pauseAfterLossesMs(Claim waiting, long nowMs) {
    List<Attempt> ends = requireNonNullElse(waiting.ends(), List.of());
    long losses =
        ends.reversed().stream()
            .takeWhile(
                end ->
                    PEER_REMOVED.equals(end.reason())
                        && end.endedAtMs() - end.startedAtMs() < SUSPECT_WITHIN_MS)
            .count();
    if (losses < SUSPECT_AFTER_LOSSES) {
      return 0;
    }
    long pauseMs = MAX_PAUSE_MS << (losses - SUSPECT_AFTER_LOSSES);
    return Math.clamp(ends.getLast().endedAtMs() + pauseMs - nowMs, 0, pauseMs);
  }

  /** Whether a task that waits again should not go back to this peer. */
  public static boolean shuns(Claim waiting, PeerId worker, int fittingPeers, long nowMs) {
    List<PeerId> tried = waiting.attempts();
    List<PeerId> latest = tried.subList(Math.max(0, tried.size() - fittingPeers + 1), tried.size());
    return latest.contains(worker)
        && justPreempted(waiting.ends()) == null
        && !justInterrupted(waiting.ends())
        && !cameTooEarly(waiting.ends())
        && !metAnOutage(waiting)
        && Math.abs(nowMs - lastBeganAtMs(waiting)) < pauseMs(waiting.failures()) + ELSEWHERE_MS;
  }

  /** A grant that is given back is no attempt, or full peers could keep the task away for ever. */
  private static long lastBeganAtMs(Claim waiting) {
    List<Attempt> ends = waiting.ends();
    return ends == null || ends.isEmpty() ? waiting.grantedAtMs() : ends.getLast().startedAtMs();
  }

  /** A peer itself takes no such task until it reaches the file store again. */
  private static boolean metAnOutage(Claim waiting) {
    List<Attempt> ends = waiting.ends();
    String reason = ends == null || ends.isEmpty() ? null : ends.getLast().reason();
    return reason != null
        && reason.startsWith(Outcome.STORE_AWAY)
        && waiting.attempts().size() <= OUTAGES_EXCUSED;
  }

  private static boolean justInterrupted(@Nullable List<Attempt> ends) {
    return ends != null
        && !ends.isEmpty()
        && Outcome.Cause.PEER_STOPPED.reason.equals(ends.getLast().reason());
  }

  private static @Nullable Claim afterPeerFault(Claim claim) {
    return claim.peerFaults() + 1 < MAX_PEER_FAULTS ? claim.peerFault() : null;
  }
}
