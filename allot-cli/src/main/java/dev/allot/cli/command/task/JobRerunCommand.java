package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.OpenPart;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.task.Reruns;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rerun",
    description = "Submit a job's failed tasks again, as a new job, and print its name.")
final class JobRerunCommand extends Subcommand {
  private static final String HOW_TO_RESUME = "Run the command again to send the rest.";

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
    checkEnded(counts);
    long wanted = states.stream().mapToLong(counts::count).sum();
    if (wanted == 0) {
      err().println("Nothing to run again: " + JobText.summary(counts) + ".");
      return !wait || counts.state() == Job.State.SUCCEEDED ? OK : FAILED;
    }
    String name = requireNonNullElse(newName, Reruns.nameAfter(job.name));
    long others = counts.total() - counts.succeeded() - wanted;
    if (others > 0) {
      err()
          .println(
              "allot: this leaves out %s that did not succeed; --state failed,cancelled,lost takes all"
                  .formatted(Text.count(others, "task")));
    }
    Set<String> lanes = new TreeSet<>();
    long tasks = 0;
    long known = 0;
    for (Job part : parts) {
      if (states.stream().anyMatch(state -> part.count(state) > 0)) {
        long earlier =
            client.jobs(part.lane(), name).stream()
                .filter(other -> part.job().equals(other.rerunOf()))
                .mapToLong(Job::total)
                .sum();
        var rerun = new JobRerun(part.lane(), part.job(), states, newName, after, null);
        long repeated = send(client, rerun);
        tasks += repeated;
        known += Math.min(earlier, repeated);
        lanes.add(part.lane());
      }
    }
    if (lanes.size() > 1) {
      // A request that names them together makes them siblings, so a follower waits for all.
      List<OpenPart> together =
          lanes.stream().map(lane -> new OpenPart(lane, name, "lanes", null, true)).toList();
      var _ = client.submit(new TaskBatch(List.of(), together));
    }
    return new SentJob(name, lanes, tasks, known).report(client, wait, out(), err()) ? OK : FAILED;
  }

  private long send(AllotClient client, JobRerun rerun) {
    try (var _ = new ExitGuard(() -> err().println("\nallot: " + HOW_TO_RESUME))) {
      return client.rerunJob(rerun).tasks();
    } catch (ApiException e) {
      ApiError error = e.error();
      // The pool names the field at fault, which here is an option or the argument.
      String cause = error.message().replaceFirst("^job: ", "").replaceFirst("^as: ", "--as: ");
      boolean passes =
          error.code() == ApiError.Code.UNAVAILABLE || error.code() == ApiError.Code.LANE_FULL;
      throw new ApiException(error.code(), passes ? cause + "\n" + HOW_TO_RESUME : cause);
    }
  }

  /** The pool checks each lane's job by itself, and none is to be rerun unless all can be. */
  private static void checkEnded(Job counts) {
    if (counts.unfinished() > 0) {
      throw new CommandException(
          "the job has not ended (%s); wait for it with `allot job wait`, or cancel it"
              .formatted(JobText.summary(counts)));
    }
    if (!JobText.gaps(counts).isEmpty()) {
      throw new CommandException(
          "the job is not whole (%s); send it again under its name first, or close it"
              .formatted(JobText.summary(counts)));
    }
  }
}
