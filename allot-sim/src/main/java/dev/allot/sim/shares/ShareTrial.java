package dev.allot.sim.shares;

import com.google.common.base.Throwables;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What came of one workload.
 *
 * @param report null if the run threw
 * @param crash what it threw
 */
public record ShareTrial(
    String name, Workload workload, @Nullable Report report, @Nullable String crash) {
  public static Report report(long seed) {
    return Simulation.run(WorkloadFile.parse(RandomWorkload.json(seed)));
  }

  public static ShareTrial run(long seed) {
    return run("seed " + seed, WorkloadFile.parse(RandomWorkload.json(seed)), Simulation::run);
  }

  /** A peer's defect fails its trial, and lets the others run. */
  public static ShareTrial run(String name, Workload workload, Function<Workload, Report> runner) {
    try {
      return new ShareTrial(name, workload, runner.apply(workload), null);
    } catch (RuntimeException | AssertionError e) {
      return new ShareTrial(name, workload, null, Throwables.getRootCause(e).toString());
    }
  }

  public boolean passed() {
    return report != null && report.violations().isEmpty();
  }
}
