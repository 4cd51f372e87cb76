package dev.allot.lab;

import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.lane.LaneTree;
import dev.allot.sim.Simulation;
import dev.allot.sim.shares.Family;
import dev.allot.sim.shares.ShareTally;
import dev.allot.sim.shares.ShareTrial;
import dev.allot.sim.swarm.Swarm;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.ReportText;
import dev.allot.workload.twin.Twin;
import dev.allot.workload.twin.TwinRule;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The part of {@code allot swarm} that runs many workloads and tallies their shares. */
final class ShareSweep {
  private static final int MOST_SEEDS = 1_000_000;

  /** Unless seeds are {@code given}, a file runs with its own. */
  record Seeds(long first, long last, boolean given) {
    LongStream stream() {
      return LongStream.rangeClosed(first, last);
    }
  }

  private record Case(String name, Supplier<Workload> workload) {}

  @Option(
      names = "--shares",
      description =
          "Draw workloads in place of faults, and judge shares. One run gives its report.")
  boolean shares;

  @Option(
      names = "--workload",
      description = "Print the workload file that --shares draws for one seed.")
  boolean printsWorkload;

  @Option(
      names = "--family",
      paramLabel = "NAME",
      description = "What a seed draws: ${COMPLETION-CANDIDATES}. Default: small.")
  Family family = Family.SMALL;

  @Option(names = "--shards", paramLabel = "N", description = "Give every lane this many shards.")
  @Nullable Integer shards;

  @Option(
      names = "--judge",
      paramLabel = "RULES",
      split = ",",
      description = "Whose verdicts to give: ${COMPLETION-CANDIDATES}. Default: both.")
  List<JudgeRules> judges = List.of(JudgeRules.values());

  @Option(names = "--preemptible", description = "Make every task preemptible.")
  boolean preemptible;

  @Option(names = "--twin", description = "Run the central twin in place of the peers.")
  boolean twin;

  @Option(
      names = "--without",
      paramLabel = "RULE",
      split = ",",
      description = "Rules that the twin leaves out: ${COMPLETION-CANDIDATES}.")
  Set<TwinRule> without = new HashSet<>();

  @Parameters(
      paramLabel = "FILE",
      description =
          "Run these workloads in place of drawn ones, with each of --seeds if it is given.")
  List<Path> files = new ArrayList<>();

  /** Returns whether every promise held. */
  boolean run(CommandLine command, Seeds seeds, int threads) {
    require(command, shares || printsWorkload, "workload files and their options go with --shares");
    require(command, twin || without.isEmpty(), "--without goes with --twin");
    require(command, shards == null || shards > 0, "--shards must be at least 1");
    require(
        command,
        seeds.last() - seeds.first() < MOST_SEEDS,
        "--shares takes at most a million seeds");
    if (printsWorkload) {
      require(
          command,
          seeds.first() == seeds.last() && files.isEmpty(),
          "--workload needs a single seed, and no file");
      command.getOut().println(family.json(seeds.first()));
      return true;
    }
    List<Case> cases = cases(seeds);
    // Drawn workloads are alike in what they ask of a scheduler, so the first stands for all.
    (files.isEmpty() ? cases.subList(0, 1) : cases).forEach(this::checkRunnable);
    return cases.size() == 1
        ? printReports(command, cases.getFirst())
        : printTallies(command, runAll(command, cases, threads));
  }

  private boolean printReports(CommandLine command, Case only) {
    Evidence evidence = play(adjusted(only));
    boolean passed = true;
    for (JudgeRules rules : judges) {
      Report report = Judge.judge(evidence, rules);
      command
          .getOut()
          .println("By the " + rules + " judge: " + Text.printableLines(ReportText.render(report)));
      passed &= report.violations().isEmpty();
    }
    return passed;
  }

  private boolean printTallies(CommandLine command, List<ShareTrial> trials) {
    for (JudgeRules rules : judges) {
      ShareTally tally = new ShareTally(rules);
      trials.forEach(tally::add);
      tally.lines().forEach(line -> command.getOut().println(Text.printable(line)));
    }
    return trials.stream().allMatch(ShareTrial::passed);
  }

  private static void require(CommandLine command, boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(command, otherwise);
    }
  }

  private List<Case> cases(Seeds seeds) {
    if (files.isEmpty()) {
      return seeds.stream()
          .mapToObj(seed -> new Case("seed " + seed, () -> WorkloadFile.parse(family.json(seed))))
          .toList();
    }
    List<Case> cases = new ArrayList<>();
    for (Path file : files) {
      Workload workload = SeededWorkload.read(file);
      if (seeds.given()) {
        seeds.stream()
            .forEach(
                seed ->
                    cases.add(new Case(file + ", seed " + seed, () -> workload.withSeed(seed))));
      } else {
        cases.add(new Case(file.toString(), () -> workload));
      }
    }
    return cases;
  }

  private Workload adjusted(Case each) {
    Workload workload = each.workload().get();
    workload = preemptible ? workload.allPreemptible() : workload;
    return shards == null ? workload : workload.withShards(shards);
  }

  private void checkRunnable(Case each) {
    LaneTree.validate(adjusted(each).initialLanes());
    if (twin) {
      Twin.checkRunnable(adjusted(each));
    }
  }

  private Evidence play(Workload workload) {
    return twin ? Twin.play(workload, without) : new Simulation(workload).play(_ -> {});
  }

  /** In the order of the cases. */
  private List<ShareTrial> runAll(CommandLine command, List<Case> cases, int threads) {
    SortedMap<Long, ShareTrial> trials = new TreeMap<>();
    try (ProgressBar progress = new ProgressBar(command.getErr(), "workloads run", cases.size())) {
      Swarm.forEachSeed(
          0,
          cases.size() - 1,
          threads,
          index -> {
            Case each = cases.get((int) index);
            ShareTrial trial = ShareTrial.run(each.name(), adjusted(each), this::play, judges);
            synchronized (trials) {
              trials.put(index, trial);
              progress.show(trials.size());
            }
          });
    }
    return List.copyOf(trials.values());
  }
}
