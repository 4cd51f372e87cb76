package dev.allot.cli.command.operate;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Upgrade;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Show the peers' releases, or finish an upgrade.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finish.class})
public final class UpgradeCommand extends Subcommand {
  private static final int MOST_NAMED = 3;

  @Override
  public Integer call() {
    throw usage("say what to do: status or finish");
  }

  @Command(
      name = "status",
      description =
          "Show the pool's level, and which peers run each release. --json names them all.")
  static final class Status extends TokenCommand.AdminReport<Upgrade> {
    @Override
    public Upgrade fetch(AllotClient client) {
      return client.admin().upgrade();
    }

    @Override
    public void print(Upgrade upgrade, AllotClient client) {
      show(upgrade, out());
    }
  }

  @Command(
      name = "finish",
      description =
          "Raise the pool's level, which turns on the new options. No peer can then go back.")
  static final class Finish extends TokenCommand.AdminReport<Upgrade> {
    @Override
    public Upgrade fetch(AllotClient client) {
      return client.admin().finishUpgrade();
    }

    @Override
    public void print(Upgrade upgrade, AllotClient client) {
      show(upgrade, out());
    }
  }

  private static void show(Upgrade upgrade, PrintWriter out) {
    var table = new Table("RELEASE", "LEVELS", ">MEMBERS", ">ABSENT", "PEERS");
    for (Upgrade.Group group : upgrade.releases()) {
      table.add(
          group.release(),
          levelsOf(group),
          Text.count(group.members().size()),
          Text.count(group.absent().size()),
          someOf(Stream.concat(group.members().stream(), group.absent().stream()).toList()));
    }
    table.print(out);
    out.println();
    out.println(
        "The pool is at level "
            + upgrade.level()
            + ". "
            + Text.printable(
                requireNonNullElse(upgrade.unfinished(), "Nothing is left to finish.")));
    List<String> shutOut =
        upgrade.releases().stream()
            .filter(group -> group.highestLevel() < upgrade.level())
            .flatMap(group -> group.absent().stream())
            .toList();
    if (!shutOut.isEmpty()) {
      out.println(
          "Upgrade these absent peers before you start them: "
              + Text.printable(someOf(shutOut))
              + ".");
    }
  }

  private static String levelsOf(Upgrade.Group group) {
    if (group.highestLevel() == 0) {
      return "none";
    }
    return (group.lowestLevel() < group.highestLevel() ? group.lowestLevel() + " to " : "")
        + group.highestLevel();
  }

  private static String someOf(List<String> names) {
    int unnamed = names.size() - MOST_NAMED;
    return names.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
        + (unnamed > 0 ? " and " + Text.count(unnamed) + " more" : "");
  }
}
