package dev.allot.sim.teeth;

import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A workload that aims at one failure, and what a pool must show on it. */
public enum Ordeal {
  STALE_DEMAND,
  STRANDED_BUDGET,
  CHURN,
  SPLIT;

  static final String SHARES = "a share is over 5% off";
  static final String IDLE = "utilisation is under 97%";
  static final String STRANDED = "holdings came back late";
  static final String REPEATS = "tasks started twice";
  static final String STALLED = "the larger side stalled";
  static final String HOLLOW = "tasks ended up on fewer than three disks";
  static final String PASSED = "shortfalls: []";

  /** Runs the workload, and gives its figures and shortfalls. Text can leave a patched peer. */
  public static String run(String name) {
    Ordeal ordeal = valueOf(name);
    String file = name.toLowerCase(Locale.ROOT).replace('_', '-') + ".json";
    Simulation simulation = new Simulation(WorkloadFile.read(Path.of("../workloads", file)));
    HollowReplicas replicas = new HollowReplicas(simulation.world());
    Report report = simulation.run(_ -> {});
    List<String> shortfalls = ordeal.shortfalls(report);
    long hollow = report.accepted() - replicas.tasksOnEveryCopy();
    if (hollow > 0 || replicas.unevenShards() > 0) {
      shortfalls.add(HOLLOW + " (" + hollow + " tasks, " + replicas.unevenShards() + " shards)");
    }
    return figures(report) + "\nshortfalls: " + shortfalls;
  }

  private List<String> shortfalls(Report report) {
    List<String> found = new ArrayList<>();
    for (Violation violation : report.violations()) {
      found.add(violation.promise() + ": " + violation.what() + " (" + violation.count() + ")");
    }
    if (this != SPLIT && !atMost(report.figures().worstShareError(), 0.05)) {
      found.add(SHARES);
    }
    if (this == STALE_DEMAND && report.figures().utilisation() < 0.97) {
      found.add(IDLE);
    }
    if (this == STRANDED_BUDGET
        && !(atMost(report.recovery().holdingsBackS(), 20)
            && atMost(report.recovery().holdingsBackFromRemovalS(), 2))) {
      found.add(STRANDED);
    }
    if (this == CHURN && report.repeatRuns().total() > 0) {
      found.add(REPEATS);
    }
    // The peers that are cut off run nothing, which alone costs 7.6% of the window.
    if (this == SPLIT && report.figures().utilisation() < 0.85) {
      found.add(STALLED);
    }
    return found;
  }

  private static boolean atMost(@Nullable Double figure, double limit) {
    return figure != null && figure <= limit;
  }

  private static String figures(Report report) {
    return "%s\n%s\n%s\naccepted %d, lost %d, longest stall %.1f s"
        .formatted(
            report.figures(),
            report.recovery(),
            report.repeatRuns(),
            report.accepted(),
            report.lost(),
            report.longestStallS());
  }
}
