package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * What came of one {@link RandomWorkload}.
 *
 * @param ofLimit its worst share or idle reading, over what is allowed
 * @param cause a line for each broken promise; or, if it passed, that reading
 */
public record ShareTrial(long seed, boolean passed, double ofLimit, String cause) {
  private static final int LONGEST_RECORD = 240;

  /** Failures come before passes. */
  public static final Comparator<ShareTrial> WORST_FIRST =
      Comparator.comparing(ShareTrial::passed)
          .thenComparingDouble(trial -> -trial.ofLimit())
          .thenComparingLong(ShareTrial::seed);

  public static Report report(long seed) {
    return Simulation.run(WorkloadFile.parse(RandomWorkload.json(seed)));
  }

  /** A peer's defect fails its seed, and lets the others run. */
  public static ShareTrial run(long seed) {
    Report report;
    try {
      report = report(seed);
    } catch (RuntimeException e) {
      return new ShareTrial(
          seed, false, Double.POSITIVE_INFINITY, Throwables.getRootCause(e).toString());
    }
    Report.Closest closest = requireNonNull(report.windows().closest());
    boolean passed = report.violations().isEmpty();
    String broken =
        report.violations().stream().map(ShareTrial::describe).collect(Collectors.joining("\n  "));
    return new ShareTrial(seed, passed, closest.ofLimit(), passed ? closest.what() : broken);
  }

  private static String describe(Violation violation) {
    String record = violation.records().getFirst();
    return "%s (%s): %s"
        .formatted(
            violation.what(),
            violation.count(),
            record.substring(0, Math.min(record.length(), LONGEST_RECORD)));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "seed %d %s, at %.2f of its limit; replay with: allot swarm --shares --seeds %d%n  %s",
        seed,
        passed ? "passed" : "FAILED",
        ofLimit,
        seed,
        cause);
  }
}
