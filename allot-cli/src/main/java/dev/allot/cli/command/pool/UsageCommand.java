package dev.allot.cli.command.pool;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Charges;
import dev.allot.api.Times;
import dev.allot.api.Usage;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.ChargesText;
import dev.allot.cli.output.Text;
import dev.allot.cli.output.UsageText;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "usage",
    description = {
      "Show the slot-time that each lane was due, and what it received.",
      "With --by, --until, --lane, a date or more than 7d, show what finished tasks were charged, for up to a year back."
    })
public final class UsageCommand extends Subcommand {
  private static final Duration LONGEST_WITH_DUES = Duration.ofDays(7);

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "How far to look back, or a date such as 2027-01-31. Default: 1h, or 30d for charges.")
  @Nullable String since;

  @Option(
      names = "--steps",
      paramLabel = "N",
      description = "Cut the time into N equal steps, at most 120. Default: 1.")
  int steps = 1;

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "Add charges up by lane, job or submitter.")
  Charges.@Nullable By by;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "The last day of charges. Default: today.")
  @Nullable String until;

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "Only the charges of this lane and those under it.")
  @Nullable String lane;

  @Option(names = "--csv", description = "Print CSV, in slot-milliseconds.")
  boolean csv;

  @Option(names = "--json", description = "Print JSON, as the HTTP interface does.")
  boolean json;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public boolean canShareJvm() {
    return true;
  }

  @Override
  public Integer call() throws IOException {
    if (csv && json) {
      throw usage("give only one of --csv and --json");
    }
    Duration ago = Times.parse(requireNonNullElse(since, "1h"));
    boolean ofCharges = by != null || until != null || lane != null;
    List<Integer> unreachable =
        ofCharges || ago == null || ago.compareTo(LONGEST_WITH_DUES) > 0
            ? printCharges()
            : printDues(ago);
    if (!json && !unreachable.isEmpty()) {
      err().println(Text.leftOut(unreachable));
    }
    return unreachable.isEmpty() ? OK : FAILED;
  }

  /** Returns the shards that did not answer. */
  private List<Integer> printDues(Duration ago) throws IOException {
    Usage usage = connection.open(host()).usage(ago, steps);
    if (json) {
      printJson(usage);
    } else if (csv) {
      UsageText.printCsv(usage, out());
    } else {
      UsageText.printTable(usage, out());
    }
    return usage.unreachableShards();
  }

  /** Returns the shards that did not answer. */
  private List<Integer> printCharges() throws IOException {
    if (steps != 1) {
      throw usage("--steps is for dues, which go back 7d at most; charges have no steps");
    }
    Charges.By rows = requireNonNullElse(by, Charges.By.LANE);
    Charges charges = connection.open(host()).charges(lane, rows, since, until);
    if (json) {
      printJson(charges);
    } else if (csv) {
      ChargesText.printCsv(charges, rows, out());
    } else {
      ChargesText.printTable(charges, rows, out());
    }
    return charges.unreachableShards();
  }
}
