package dev.allot.workload.judge;

import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.History.Strike;
import dev.allot.workload.history.Members.Life;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation.Promise;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which fault ended each incarnation, and how long its holdings took to come back. */
final class Removals {
  private static final long HOLDINGS_LIMIT_MICROS = 60_000_000;

  /** A removal may be agreed some time after the pause, split or delay that caused it has ended. */
  private static final long AFTERMATH_MICROS = 30_000_000;

  private final History history;
  private final Map<String, Strike> fatalStrikes = new HashMap<>();

  Removals(History history) {
    this.history = history;
    Map<String, List<Strike>> byAddress =
        history.strikes().stream().collect(Collectors.groupingBy(Strike::address));
    for (Life life : history.members().lives()) {
      byAddress.getOrDefault(life.address(), List.of()).stream()
          .filter(strike -> ended(strike, life))
          .max(Comparator.comparingLong(strike -> strike.span().fromMicros()))
          .ifPresent(strike -> fatalStrikes.put(life.id(), strike));
    }
  }

  /** The workload's fault that ended the incarnation, if one did. */
  @Nullable Strike fatalStrike(String peer) {
    return fatalStrikes.get(peer);
  }

  Report.Recovery check(Findings findings) {
    Sample fromFault = new Sample();
    Sample fromRemoval = new Sample();
    List<Life> removed = history.members().lives().stream().filter(Life::removed).toList();
    for (Life life : removed) {
      if (life.lastHeldAt() > life.goneAt() + HOLDINGS_LIMIT_MICROS) {
        findings.add(
            Promise.RECOVERY,
            "a removed peer's holdings were not back in 60 s",
            () ->
                "%s, removed by %s, still held allowance at %s"
                    .formatted(
                        life.id(),
                        History.seconds(life.goneAt()),
                        History.seconds(life.lastHeldAt())));
      }
      long backAt = Math.min(life.emptySince(), history.endedAt());
      Strike strike = fatalStrike(life.id());
      if (strike != null && (strike.kind().crashes() || strike.kind() == Fault.Kind.PAUSE)) {
        fromFault.add(backAt - strike.span().fromMicros());
      }
      // In a split no audit may be whole, and the time until one is would only measure the split.
      if (strike == null || strike.kind() != Fault.Kind.SPLIT) {
        fromRemoval.add(backAt - life.lastSeenAt());
      }
    }
    int withoutFault = (int) removed.stream().filter(l -> fatalStrike(l.id()) == null).count();
    return new Report.Recovery(
        removed.size(), withoutFault, fromFault.percentileS(100), fromRemoval.percentileS(100));
  }

  private static boolean ended(Strike strike, Life life) {
    Span span = strike.span();
    if (span.fromMicros() < life.firstSeenAt() || span.fromMicros() > life.goneAt()) {
      return false;
    }
    return switch (strike.kind()) {
      case KILL, WIPE, ROLLBACK, LEAVE -> true;
      case PAUSE, SPLIT, SLOW_DISK, SLOW_NETWORK ->
          life.removed() && life.lastSeenAt() - AFTERMATH_MICROS < span.toMicros();
      case JOIN, GOSSIP_LAG, CLOCK, REWEIGHT -> false;
    };
  }
}
