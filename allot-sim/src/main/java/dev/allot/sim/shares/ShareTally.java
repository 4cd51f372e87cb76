package dev.allot.sim.shares;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Report.WorstWindow;
import dev.allot.workload.report.Violation;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Counts how a set of trials failed. docs/workloads.md defines the counts. */
public final class ShareTally {
  private static final double OFF = 0.05;
  private static final int LONGEST_RECORD = 160;

  private final List<String> failures = new ArrayList<>();
  private final Multiset<String> causes = TreeMultiset.create();
  private final DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
  private final JudgeRules rules;
  private int runs;
  private int off;
  private int offByHalf;
  private int backlogUnderHalf;

  public ShareTally(JudgeRules rules) {
    this.rules = rules;
  }

  public void add(ShareTrial trial) {
    runs++;
    Report report = trial.reports().get(rules);
    if (report == null) {
      causes.add("the run threw");
      failures.add(trial.name() + ": " + trial.crash());
      return;
    }
    List<WorstWindow> lanes = report.windows().worstWindows();
    busy.accept(report.figures().utilisation());
    off += lanes.stream().anyMatch(ShareTally::isOff) ? 1 : 0;
    offByHalf +=
        lanes.stream().anyMatch(lane -> isOff(lane) && lane.servedSlots() < lane.dueSlots() / 2)
            ? 1
            : 0;
    backlogUnderHalf +=
        lanes.stream().anyMatch(lane -> requireNonNullElse(lane.leastPartOfDue(), 1.0) < 0.5)
            ? 1
            : 0;
    report.violations().forEach(violation -> causes.add(violation.what()));
    if (!report.violations().isEmpty()) {
      failures.add(trial.name() + ": " + describe(trial, report));
    }
  }

  private static boolean isOff(WorstWindow lane) {
    return Math.abs(lane.unexcusedError()) > OFF;
  }

  private static String describe(ShareTrial trial, Report report) {
    Optional<WorstWindow> worst =
        report.windows().worstWindows().stream()
            .filter(ShareTally::isOff)
            .max(comparingDouble(lane -> Math.abs(lane.unexcusedError())));
    if (worst.isEmpty()) {
      Violation first = report.violations().getFirst();
      return first.what()
          + ": "
          + Ascii.truncate(first.records().getFirst(), LONGEST_RECORD, "...");
    }
    WorstWindow lane = worst.get();
    return String.format(
        Locale.ROOT,
        "%s is %+.0f%% off, with %.2f slots of %.2f from %.0f s (%s)",
        lane.lane(),
        100 * lane.unexcusedError(),
        lane.servedSlots(),
        lane.dueSlots(),
        lane.fromS(),
        LaneTraits.of(trial.workload(), lane.lane()));
  }

  /** A line for each failure, then the number of runs with each violation, then the sums. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>(failures);
    causes.forEachEntry(
        (what, count) -> lines.add(String.format(Locale.ROOT, "%5d  %s", count, what)));
    lines.add(
        String.format(
            Locale.ROOT,
            "%s judge, %,d runs: %,d fail, %,d off, %,d off by half, %,d with a backlog under half its due, %.1f%% busy",
            rules,
            runs,
            failures.size(),
            off,
            offByHalf,
            backlogUnderHalf,
            100 * busy.getAverage()));
    return lines;
  }
}
