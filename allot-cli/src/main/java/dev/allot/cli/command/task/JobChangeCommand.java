package dev.allot.cli.command.task;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.JobText;
import dev.allot.client.AllotClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that change how a job's waiting tasks start. */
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

  @Command(name = "set", description = "Change the priority of a job's waiting tasks.")
  static final class SetPriority extends JobChangeCommand {
    @Option(
        names = "--priority",
        paramLabel = "N",
        required = true,
        description = "Higher starts first, within the lane.")
    int priority;

    @Override
    JobChange changeOf(Job part) {
      return new JobChange(part.lane(), part.job(), null, priority);
    }
  }
}
