package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Violation.Promise;
import java.util.List;
import java.util.Optional;

/** The fairness promise, which covers a full window on a healthy network. */
final class FairnessCheck {
  private static final double LIMIT = 0.05;

  /** The stricter reading is promised only where the ideal does this well by it. */
  private static final double IDEAL_AT_FINISH = 0.03;

  /** Stale demand is what the fair order is built to bear, so lag up to this excuses nothing. */
  private static final long MOST_GOSSIP_LAG_MS = 2_000;

  private FairnessCheck() {}

  /** Why this run's share errors are only figures, or nothing if they are promised. */
  static Optional<String> exemption(History history) {
    Workload workload = history.workload();
    Span window = workload.window();
    if (window.lengthMicros() < Workload.micros(Workload.FULL_WINDOW_S)) {
      return Optional.of("the window is under 10 minutes");
    }
    if (workload.streams().stream().anyMatch(stream -> !stream.needs().isEmpty())) {
      return Optional.of("labels may keep a lane from its due");
    }
    boolean lagIsLong =
        workload.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.GOSSIP_LAG)
            .anyMatch(fault -> requireNonNull(fault.ms()) > MOST_GOSSIP_LAG_MS);
    return history.strikes().stream()
        .filter(strike -> strike.span().overlaps(window))
        .map(History.Strike::kind)
        .filter(
            kind ->
                kind == Fault.Kind.SPLIT
                    || kind == Fault.Kind.SLOW_NETWORK
                    || (kind == Fault.Kind.GOSSIP_LAG && lagIsLong))
        .findFirst()
        .map(kind -> "the network was not healthy (" + kind + ")");
  }

  static void check(List<LaneShare> lanes, Figures ideal, Findings findings) {
    Double idealError = ideal.worstShareErrorAtFinish();
    boolean strict = idealError != null && idealError <= IDEAL_AT_FINISH;
    for (LaneShare lane : lanes.stream().filter(LaneShare::backlogged).toList()) {
      if (Math.abs(lane.error()) > LIMIT) {
        findings.add(Promise.FAIRNESS, "a backlogged lane is over 5% off its due", lane::toString);
      }
      if (strict && Math.abs(lane.errorAtFinish()) > LIMIT) {
        findings.add(
            Promise.FAIRNESS,
            "a backlogged lane is over 5% off its due, crediting tasks as they finish",
            lane::toString);
      }
    }
  }
}
