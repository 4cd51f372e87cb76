package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.LateNotice;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "job",
    description = "List, read, wait for, watch, hold, cancel, close and rerun jobs.",
    subcommands = {
      JobListCommand.class,
      JobTasksCommand.class,
      JobLogsCommand.class,
      JobGetCommand.class,
      JobCommand.Wait.class,
      JobCommand.Watch.class,
      JobChangeCommand.Hold.class,
      JobChangeCommand.Release.class,
      JobChangeCommand.Set.class,
      JobCommand.Cancel.class,
      JobCommand.Close.class,
      JobRerunCommand.class
    })
public final class JobCommand extends Subcommand {
  @Override
  public Integer call() {
    throw usage(
        "say what to do: list, tasks, logs, get, wait, watch, hold, release, set, cancel, close or rerun");
  }

  @Command(name = "wait", description = "Wait for a job to end. Fails unless every task succeeded.")
  static final class Wait extends Subcommand {
    @Mixin final NamedJob job = new NamedJob();
    @Mixin final ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
      AllotClient client = connection.open(host());
      return JobWatcher.await(client, () -> job.parts(client), err()) ? OK : FAILED;
    }
  }

  @Command(
      name = "watch",
      description = "Print a job's counts whenever they change, until it ends. Fails as wait does.")
  static final class Watch extends Subcommand {
    @Mixin final NamedJob job = new NamedJob();
    @Mixin final ConnectionOptions connection = new ConnectionOptions();
    private String shown = "";

    @Override
    public Integer call() throws IOException {
      AllotClient client = connection.open(host());
      var parts = JobWatcher.outlastingExpiry(client, () -> job.parts(client));
      Job ended = JobWatcher.watch(() -> JobWatcher.sum(parts.get()), this::show);
      return JobWatcher.succeeded(client, ended, parts, err()) ? OK : FAILED;
    }

    private void show(Job counts) {
      String summary = JobText.summary(counts);
      if (!summary.equals(shown)) {
        shown = summary;
        String left = JobText.timeLeft(counts);
        out()
            .println(
                Text.time(System.currentTimeMillis())
                    + "  "
                    + summary
                    + (left == null ? "" : "; about " + left + " left"));
        out().flush();
      }
    }
  }

  @Command(
      name = "close",
      description = "Declare a half-sent job whole as it is, so that it can end without the rest.")
  static final class Close extends ReportCommand<List<Job>> {
    @Mixin final NamedJob job = new NamedJob();

    @Override
    public List<Job> fetch(AllotClient client) {
      return job.partsToChange(client).stream()
          .flatMap(part -> client.closeJob(part.lane(), part.job()).stream())
          .toList();
    }

    @Override
    public void print(List<Job> jobs, AllotClient client) {
      JobText.print(jobs, out());
    }
  }

  @Command(name = "cancel", description = "Cancel the tasks of a job that have not finished.")
  static final class Cancel extends ReportCommand<List<Job>> {
    @Mixin final NamedJob job = new NamedJob();

    @Override
    public List<Job> fetch(AllotClient client) {
      List<Job> parts;
      try (var _ = LateNotice.ofCancel(err())) {
        parts =
            job.partsToChange(client).stream()
                .gather(
                    Gatherers.mapConcurrent(
                        CancelCommand.AT_ONCE,
                        (Job part) -> client.cancelJob(part.lane(), part.job())))
                .flatMap(List::stream)
                .toList();
      }
      if (parts.stream().anyMatch(part -> part.running() > 0)) {
        err()
            .println(
                "allot: the cancel stands, and the tasks that still run end within their grace period");
      }
      if (parts.stream().anyMatch(part -> part.waiting() > 0)) {
        err()
            .println(
                "allot: the cancel stands, and the tasks that waited will never start. They count as"
                    + " waiting until their results are recorded, which on a full disk needs room");
      }
      return parts;
    }

    @Override
    public void print(List<Job> jobs, AllotClient client) {
      JobText.print(jobs, out());
    }
  }
}
