package dev.allot.sim.shares;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.allot.sim.Simulation;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What came of one workload.
 *
 * @param reports empty if the run threw
 * @param crash what it threw
 */
public record ShareTrial(
    String name, Workload workload, Map<JudgeRules, Report> reports, @Nullable String crash) {
  public static Report report(long seed) {
    return Simulation.run(WorkloadFile.parse(RandomWorkload.json(seed)));
  }

  public static ShareTrial run(long seed) {
    return run(
        "seed " + seed,
        WorkloadFile.parse(RandomWorkload.json(seed)),
        workload -> new Simulation(workload).play(_ -> {}),
        List.of(JudgeRules.OLD));
  }

  /** A peer's defect fails its trial, and lets the others run. */
  public static ShareTrial run(
      String name,
      Workload workload,
      Function<Workload, Evidence> player,
      List<JudgeRules> judges) {
    try {
      Evidence evidence = player.apply(workload);
      return new ShareTrial(
          name, workload, Maps.toMap(judges, rules -> Judge.judge(evidence, rules)), null);
    } catch (RuntimeException | AssertionError e) {
      return new ShareTrial(name, workload, Map.of(), Throwables.getRootCause(e).toString());
    }
  }

  public boolean passed() {
    return crash == null
        && reports.values().stream().allMatch(report -> report.violations().isEmpty());
  }
}
