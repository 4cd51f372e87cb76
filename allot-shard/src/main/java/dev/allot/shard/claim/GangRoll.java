package dev.allot.shard.claim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.math.LongMath;
import dev.allot.shard.model.Claim;
import dev.allot.task.Outcome;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What one owner has heard from a gang's members, by rank, and the outcome that follows. */
final class GangRoll {
  /** What its members are being told. */
  enum Stage {
    WHOLE,
    /** The first is to stop. */
    BROKEN,
    /** All are to be killed. */
    ENDING
  }

  final BitSet asked = new BitSet();
  final BitSet started = new BitSet();
  final SortedMap<Integer, Outcome> ended = new TreeMap<>();
  boolean evicted;

  /** Its command has ended, and its outcome must wait, as for the file store. */
  boolean firstHasVacated;

  /** It no longer waits for the heir of a member that was removed. */
  boolean givenUp;

  Stage stage = Stage.WHOLE;
  long repeatAtMs;

  GangRoll(long repeatAtMs) {
    this.repeatAtMs = repeatAtMs;
  }

  /** Whether the attempt can no longer end as its command does. */
  boolean isDoomed() {
    Outcome first = ended.get(0);
    return givenUp
        || evicted
        || culprit() > 0
        || (first != null
            && (first.kind() != Outcome.Kind.RAN || first.cause() == Outcome.Cause.DISBANDED));
  }

  /** The rank of a further member that ended before it was told to, or 0. */
  private int culprit() {
    return ended.tailMap(1).entrySet().stream()
        .filter(end -> end.getValue().cause() != Outcome.Cause.DISBANDED)
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }

  /**
   * The first member's, unless another is lost or has failed: the command may then have failed for
   * that, or done only a part of its work. All members are charged for as long as the first ran.
   */
  Outcome outcome(Claim claim, List<Claim.Berth> lost, BooleanSupplier atMostOnce) {
    Outcome first = requireNonNull(ended.get(0));
    if (claim.allowanceMs() == 0 || claim.state() == Claim.State.CANCELLED) {
      return Outcome.givenBack(claim.task(), claim.number(), null, null);
    }
    int rank = culprit();
    Outcome other = requireNonNull(ended.get(rank));
    String host =
        lost.isEmpty() ? requireNonNull(claim.gang()).get(rank).host() : lost.getFirst().host();
    String why =
        requireNonNullElse(other.reason(), "its cell ended with " + other.exitCode())
            + " (on "
            + host
            + ")";
    boolean began = first.kind() != Outcome.Kind.GIVEN_BACK;
    if (began && claim.stopAsked()) {
      return as(claim, first.kind(), first.exitCode(), first.reason());
    }
    if (ended.values().stream().anyMatch(end -> end.kind() == Outcome.Kind.PREEMPTED)) {
      return as(
          claim,
          Outcome.Kind.PREEMPTED,
          first.exitCode(),
          ended.values().stream()
              .filter(end -> end.kind() == Outcome.Kind.PREEMPTED)
              .findFirst()
              .orElseThrow()
              .reason());
    }
    if (lost.isEmpty() && began && rank == 0 && first.cause() != Outcome.Cause.DISBANDED) {
      boolean failed =
          first.kind() == Outcome.Kind.RAN && first.exitCode() != 0 && first.cause() == null;
      for (Map.Entry<Integer, Outcome> end : ended.tailMap(1).entrySet()) {
        if (failed && end.getValue().kind() == Outcome.Kind.PEER_FAULT) {
          String sick = requireNonNull(claim.gang()).get(end.getKey()).host();
          return as(
              claim,
              Outcome.Kind.PEER_FAULT,
              first.exitCode(),
              "its machine " + sick + " fails its health check");
        }
      }
      return as(claim, first.kind(), first.exitCode(), first.reason());
    }
    if (lost.isEmpty() && rank > 0 && other.cause() == null) {
      switch (other.kind()) {
        case RAN -> {
          return as(claim, Outcome.Kind.RAN, Math.max(1, other.exitCode()), why);
        }
        case EVICTED -> {
          return as(claim, Outcome.Kind.EVICTED, other.exitCode(), why);
        }
        case PEER_FAULT, NOT_LAUNCHED -> {
          return as(
              claim,
              began ? Outcome.Kind.PEER_FAULT : Outcome.Kind.NOT_LAUNCHED,
              other.exitCode(),
              why);
        }
        default -> {}
      }
    }
    String reason =
        Outcome.Cause.DISBANDED.reason + (lost.isEmpty() && rank == 0 ? "" : ": " + host);
    return as(
        claim,
        began && atMostOnce.getAsBoolean() ? Outcome.Kind.PEER_FAULT : Outcome.Kind.DECLINED,
        first.exitCode(),
        reason);
  }

  private Outcome as(Claim claim, Outcome.Kind kind, int exitCode, @Nullable String reason) {
    Outcome first = requireNonNull(ended.get(0));
    return first.ofGang(
        kind,
        exitCode,
        reason,
        first.meteredMs() * claim.slots() / requireNonNull(claim.gang()).getFirst().slots(),
        ended.values().stream().mapToLong(Outcome::cpuMs).reduce(0, LongMath::saturatedAdd),
        ended.values().stream().mapToLong(Outcome::peakMemoryMb).max().orElseThrow());
  }
}
