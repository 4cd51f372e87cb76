package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.input.TimeLimits;
import dev.allot.cli.output.JobText;
import dev.allot.client.AllotClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that change a job's unfinished tasks. */
abstract class JobChangeCommand extends ReportCommand<List<Job>> {

  @Mixin final NamedJob job = new NamedJob();

  abstract JobChange changeOf(Job part);

  @Override
  public List<Job> fetch(AllotClient client) {
    return job.partsToChange(client).stream()
        .flatMap(part -> client.changeJob(changeOf(part)).stream())
        .toList();
  }

  @Override
  public void print(List<Job> jobs, AllotClient client) {
    JobText.print(jobs, out());
  }

  @Command(name = "hold", description = "Start no more of a job's tasks. Those that run go on.")
  static final class Hold extends JobChangeCommand {
    @Override
    JobChange changeOf(Job part) {
      return new JobChange(part.lane(), part.job(), true, null);
    }
  }

  @Command(name = "release", description = "Let a held job's tasks start.")
  static final class Release extends JobChangeCommand {
    @Override
    JobChange changeOf(Job part) {
      return new JobChange(part.lane(), part.job(), false, null);
    }
  }

  @Command(name = "set", description = "Change a job's priority or limits, while it waits or runs.")
  static final class Set extends JobChangeCommand {
    @Option(
        names = "--priority",
        paramLabel = "N",
        description = "Higher starts first, within the lane.")
    @Nullable Integer priority;

    @Option(
        names = {"--time-limit", "--time"},
        paramLabel = "TIME",
        converter = TimeLimits.class,
        description = "Of each task, counted from its start. 0 leaves only the lane's.")
    @Nullable Duration timeLimit;

    @Option(
        names = "--max-running",
        paramLabel = "N",
        description = "Start tasks only while fewer than N run. 0 for no limit.")
    @Nullable Integer maxRunning;

    @Override
    public List<Job> fetch(AllotClient client) {
      if (priority == null && timeLimit == null && maxRunning == null) {
        throw usage("give --priority, --time-limit or --max-running");
      }
      return super.fetch(client);
    }

    @Override
    JobChange changeOf(Job part) {
      return new JobChange(
          part.lane(),
          part.job(),
          null,
          priority,
          timeLimit == null ? null : Long.valueOf(timeLimit.toMillis()),
          maxRunning);
    }
  }
}
