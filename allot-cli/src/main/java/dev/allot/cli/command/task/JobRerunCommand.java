package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobSender;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.job.Rerun;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.output.JobText;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rerun",
    description = "Submit a job's failed tasks again, as a new job, and print its name.")
final class JobRerunCommand extends Subcommand {
  @Mixin final NamedJob job = new NamedJob();

  @Option(
      names = "--state",
      paramLabel = "STATE",
      split = ",",
      description = "Any of failed, cancelled and lost. Default: failed.")
  Set<Task.State> states = new LinkedHashSet<>(List.of(Task.State.FAILED));

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "The new job. Default: the old name, with .rerun-1.")
  @Nullable String newName;

  @Option(
      names = "--after",
      paramLabel = "JOB",
      description = "Wait for this job, in place of those that the tasks waited for.")
  @Nullable List<String> after;

  @Option(names = "--wait", description = "Wait for the new job to end.")
  boolean wait;

  @Mixin final ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    if (!Set.of(Task.State.FAILED, Task.State.CANCELLED, Task.State.LOST).containsAll(states)) {
      throw usage("--state takes failed, cancelled and lost");
    }
    if (job.name.equals(newName)) {
      throw usage("--as must differ from the job's own name");
    }
    AllotClient client = connection.open(host());
    List<Job> parts = job.partsToChange(client);
    Job counts = JobWatcher.sum(parts);
    if (states.stream().allMatch(state -> counts.count(state) == 0)) {
      err().println("Nothing to run again: " + JobText.summary(counts) + ".");
      return OK;
    }
    String name = requireNonNullElse(newName, Rerun.nameAfter(job.name));
    // Naming the lane spares the pool a reading of every other lane's results.
    String lane = parts.size() == 1 ? parts.getFirst().lane() : job.lane;
    var source = new Rerun(() -> client.finished(lane, job.name), states, name, after);
    SentJob sent = JobSender.send(client, source, name, err());
    return sent.report(client, wait, out(), err()) ? OK : FAILED;
  }
}
