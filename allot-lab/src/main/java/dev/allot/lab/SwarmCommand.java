package dev.allot.lab;

import static java.util.Objects.requireNonNullElse;

import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.ProgressBar;
import dev.allot.sim.swarm.Swarm;
import dev.allot.sim.swarm.Trial;
import dev.allot.sim.swarm.Verdict;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "swarm",
    hidden = true,
    description = "Check the promises on simulated pools under random faults or workloads.")
public final class SwarmCommand extends Subcommand {

  private static final Pattern SEEDS = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "One seed, or a range. Default: 1..100.")
  @Nullable String seeds;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Tell one seed's faults, views, logs and runs.")
  boolean trace;

  @Option(names = "--messages", description = "As --trace, with every message and fact.")
  boolean messages;

  @ArgGroup(exclusive = false, heading = "To judge shares:%n")
  @Nullable ShareSweep sweep;

  @Override
  public Integer call() {
    Matcher range = SEEDS.matcher(requireNonNullElse(seeds, "1..100"));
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
    if (sweep != null) {
      if (trace || messages) {
        throw usage("--trace and --messages do not go with --shares or --workload");
      }
      return sweep.run(
              spec.commandLine(), new ShareSweep.Seeds(first, last, seeds != null), threads)
          ? OK
          : FAILED;
    }
    if (!trace && !messages) {
      return runRange(first, last);
    }
    if (first != last) {
      throw usage("--trace and --messages need a single seed");
    }
    return replay(first);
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
