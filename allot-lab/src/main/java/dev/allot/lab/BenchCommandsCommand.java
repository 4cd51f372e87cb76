package dev.allot.lab;

import dev.allot.bench.commands.CommandBenchmark;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.LaneShares;
import dev.allot.client.AllotClient;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench-commands",
    hidden = true,
    description = "Measure real commands' start wait and rate on an idle local pool.")
public final class BenchCommandsCommand extends ReportCommand<CommandBenchmark.Figures> {
  @Option(
      names = "--tasks",
      paramLabel = "N",
      description = "Commands in each of two bursts. Default: 20000.")
  int tasks = 20_000;

  @Override
  public CommandBenchmark.Figures fetch(AllotClient client) {
    if (tasks < 1) {
      throw usage("--tasks must be at least 1");
    }
    List<String> leaves = LaneShares.leaves(client.lanes());
    err().println("Sending single commands, then two bursts, then single commands again.");
    try {
      return new CommandBenchmark(client, leaves).run(tasks);
    } catch (IllegalStateException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void print(CommandBenchmark.Figures figures, AllotClient client) {
    print("first", figures.firstTasksPerS(), figures.firstWait());
    print("warm", figures.tasksPerS(), figures.startWait());
  }

  private void print(String round, double tasksPerS, CommandBenchmark.StartWait wait) {
    out()
        .printf(
            Locale.ROOT,
            "%-5s  %.0f tasks/s; start wait p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
            round,
            tasksPerS,
            wait.p50Ms(),
            wait.p99Ms(),
            wait.maxMs());
  }
}
