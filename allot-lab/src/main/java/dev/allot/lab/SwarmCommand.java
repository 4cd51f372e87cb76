package dev.allot.lab;

import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.sim.swarm.RandomWorkload;
import dev.allot.sim.swarm.ShareTrial;
import dev.allot.sim.swarm.Swarm;
import dev.allot.sim.swarm.Trial;
import dev.allot.sim.swarm.Verdict;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.ReportText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "swarm",
    description = "Check the promises on simulated pools under random faults or workloads.")
public final class SwarmCommand extends Subcommand {
  private static final int WORST_SHOWN = 3;
  private static final Pattern SEEDS = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "One seed, or a range. Default: 1..100.")
  String seeds = "1..100";

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Tell one seed's faults, views, logs and runs.")
  boolean trace;

  @Option(names = "--messages", description = "As --trace, with every message and fact.")
  boolean messages;

  @Option(
      names = "--shares",
      description =
          "Draw workloads in place of faults, and judge shares. One seed gives its report.")
  boolean shares;

  @Option(
      names = "--workload",
      description = "Print the workload file that --shares draws for one seed.")
  boolean workload;

  @Override
  public Integer call() {
    Matcher range = SEEDS.matcher(seeds);
    if (!range.matches()) {
      throw usage("--seeds must be a number, or a range such as 1..1000");
    }
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    if (last < first) {
      throw usage("--seeds must not end before it starts");
    }
    if (threads < 1) {
      throw usage("--threads must be at least 1");
    }
    if (shares || workload) {
      return judgeShares(first, last);
    }
    if (!trace && !messages) {
      return runRange(first, last);
    }
    if (first != last) {
      throw usage("--trace and --messages need a single seed");
    }
    return replay(first);
  }

  private int judgeShares(long first, long last) {
    if (trace || messages) {
      throw usage("--trace and --messages do not go with --shares or --workload");
    }
    if (first != last) {
      if (workload) {
        throw usage("--workload needs a single seed");
      }
      return judgeRange(first, last);
    }
    if (workload) {
      out().println(RandomWorkload.json(first));
      return OK;
    }
    Report report = ShareTrial.report(first);
    out().print(ReportText.render(report));
    return report.violations().isEmpty() ? OK : FAILED;
  }

  /** Prints every failure, or the few that came closest. */
  private int judgeRange(long first, long last) {
    List<ShareTrial> trials = new ArrayList<>();
    try (ProgressBar progress = new ProgressBar(err(), "seeds run", last - first + 1)) {
      Swarm.forEachSeed(
          first,
          last,
          threads,
          seed -> {
            ShareTrial trial = ShareTrial.run(seed);
            synchronized (trials) {
              trials.add(trial);
              progress.show(trials.size());
            }
          });
    }
    long failed = trials.stream().filter(trial -> !trial.passed()).count();
    trials.stream()
        .sorted(ShareTrial.WORST_FIRST)
        .limit(Math.max(failed, WORST_SHOWN))
        .forEach(out()::println);
    out().println(Text.count(trials.size()) + " seeds, " + Text.count(failed) + " failed");
    return failed == 0 ? OK : FAILED;
  }

  private int replay(long seed) {
    Trial.Detail detail = messages ? Trial.Detail.MESSAGES : Trial.Detail.EVENTS;
    Verdict verdict = Trial.run(seed, detail, out()::println);
    Optional.ofNullable(verdict.failure()).ifPresent(failure -> failure.printStackTrace(out()));
    out().println(verdict);
    return verdict.passed() ? OK : FAILED;
  }

  private int runRange(long first, long last) {
    Swarm.Summary summary;
    try (ProgressBar progress = new ProgressBar(err(), "seeds run", last - first + 1)) {
      summary =
          Swarm.run(
              first,
              last,
              threads,
              (verdict, done) -> {
                if (!verdict.passed()) {
                  progress.clear();
                  out().println(verdict);
                  out().flush();
                }
                progress.show(done);
              });
    }
    out().println(summary);
    return summary.failures().isEmpty() ? OK : FAILED;
  }
}
