package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.OpenPart;
import dev.allot.api.RerunProgress;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.Sizes;
import dev.allot.cli.input.TimeLimits;
import dev.allot.cli.job.JobWatcher;
import dev.allot.cli.job.SentJob;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.task.Reruns;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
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

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "A new memory limit, as in 8G.")
  @Nullable Integer memoryMb;

  @Option(names = "--slots", paramLabel = "N", description = "A new number of slots.")
  @Nullable Integer slots;

  @Option(
      names = {"--time-limit", "--time"},
      paramLabel = "TIME",
      converter = TimeLimits.class,
      description = "A new time limit, as in 2h. A bare number is minutes.")
  @Nullable Duration timeLimit;

  @Option(
      names = "--followers",
      description =
          "Also rerun what was cancelled behind it, with its own limits, and print those names too.")
  boolean followers;

  @Option(names = "--wait", description = "Wait for the new jobs to end.")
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
    if (followers && newName != null) {
      throw usage("--followers wait only for a rerun that has the default name; drop --as");
    }
    if (timeLimit != null && timeLimit.isZero()) {
      throw usage("--time-limit must be more than 0");
    }
    AllotClient client = connection.open(host());
    List<Job> parts = job.partsToChange(client);
    Job counts = JobWatcher.sum(parts);
    checkEnded(counts);
    long wanted = wantedOf(counts);
    if (wanted == 0) {
      err().println("Nothing to run again: " + JobText.summary(counts) + ".");
      // A job that has succeeded by being resumed may have cancelled its followers before.
      if (counts.state() != Job.State.SUCCEEDED) {
        return wait || followers ? FAILED : OK;
      }
    }
    String name = requireNonNullElse(newName, Reruns.nameAfter(job.name));
    long others = counts.unsuccessful() - wanted;
    if (others > 0 && followers) {
      throw new CommandException(
          "the followers would be cancelled again, as this leaves out %s that did not succeed; give --state failed,cancelled,lost"
              .formatted(Text.count(others, "task")));
    }
    if (others > 0) {
      err()
          .println(
              "allot: this leaves out %s that did not succeed; --state failed,cancelled,lost takes all"
                  .formatted(Text.count(others, "task")));
    }
    List<Job> origins = parts.stream().filter(part -> wantedOf(part) > 0).toList();
    List<SentJob> sent = new ArrayList<>();
    if (wanted > 0) {
      sent.add(rerun(client, origins, name));
    }
    // Only now is the job mended in all its lanes.
    List<RerunProgress> chains =
        followers
            ? parts.stream().map(part -> send(client, rerunOf(part).withFollowers())).toList()
            : List.of();
    chains.stream()
        .flatMap(chain -> requireNonNull(chain.followers()).stream())
        .distinct()
        .forEach(one -> sent.add(new SentJob(one.job(), Set.of(one.lane()), one.tasks(), 0)));
    sent.forEach(each -> each.announce(out(), err()));
    List<String> leftOut =
        chains.stream()
            .flatMap(chain -> requireNonNullElse(chain.leftOut(), List.<String>of()).stream())
            .distinct()
            .toList();
    leftOut.forEach(why -> err().println("allot: " + Text.printable(why)));
    long failed = wait ? sent.stream().filter(each -> !each.await(client, err())).count() : 0;
    return failed == 0 && leftOut.isEmpty() ? OK : FAILED;
  }

  private long wantedOf(Job origin) {
    return states.stream().mapToLong(origin::count).sum()
        - (states.contains(Task.State.CANCELLED) ? origin.skipped() : 0);
  }

  private SentJob rerun(AllotClient client, List<Job> origins, String name) {
    Map<String, Long> earlier = new TreeMap<>();
    origins.forEach(origin -> earlier.put(origin.lane(), sentBefore(client, origin, name)));
    // A request that names them together makes them siblings, so a follower waits for all.
    // It goes first, and the pool closes each part once it has sent that lane's tasks.
    List<OpenPart> together =
        origins.stream()
            .map(origin -> partOf(origin, name, earlier.getOrDefault(origin.lane(), 0L)))
            .toList();
    if (origins.size() > 1) {
      var _ = client.submit(new TaskBatch(List.of(), together));
    }
    long tasks = 0;
    long known = 0;
    for (Job origin : origins) {
      try {
        long repeated = send(client, rerunOf(origin)).tasks();
        tasks += repeated;
        long before = earlier.getOrDefault(origin.lane(), 0L);
        known +=
            before == 0 ? 0 : Math.max(0, repeated - (sentBefore(client, origin, name) - before));
      } catch (ApiException e) {
        if (origins.size() > 1 && !passes(e.error())) {
          withdrawIfEmpty(client, together);
        }
        throw e;
      }
    }
    return new SentJob(name, earlier.keySet(), tasks, known);
  }

  private static long sentBefore(AllotClient client, Job origin, String name) {
    long sent = 0;
    for (Job other : client.jobs(origin.lane(), name)) {
      if (origin.job().equals(other.rerunOf())) {
        sent += other.total();
      } else if (other.total() > 0
          && other.lane().equals(origin.lane())
          && name.equals(Reruns.nameAfter(origin.job()))) {
        throw new ApiException(ApiError.Code.CONFLICT, "--" + Reruns.nameTaken(name, origin.job()));
      }
    }
    return sent;
  }

  private OpenPart partOf(Job origin, String name, long sent) {
    long left = wantedOf(origin) - sent;
    if (left <= 0) {
      return new OpenPart(origin.lane(), name, "lanes", null, true);
    }
    List<Task.State> present = states.stream().filter(state -> origin.count(state) > 0).toList();
    return new OpenPart(
        origin.lane(), name, Reruns.stemOf(present) + UUID.randomUUID(), left, false);
  }

  /** A rerun that the pool refused before it took any task leaves no job behind. */
  private static void withdrawIfEmpty(AllotClient client, List<OpenPart> parts) {
    if (parts.stream()
        .flatMap(part -> client.jobs(part.lane(), part.job()).stream())
        .allMatch(rerun -> rerun.total() == 0)) {
      List<OpenPart> closed =
          parts.stream().map(at -> new OpenPart(at.lane(), at.job(), at.part(), 0L, true)).toList();
      var _ = client.submit(new TaskBatch(List.of(), closed));
    }
  }

  private static boolean passes(ApiError error) {
    return error.code() == ApiError.Code.UNAVAILABLE || error.code() == ApiError.Code.LANE_FULL;
  }

  private JobRerun rerunOf(Job part) {
    return new JobRerun(
        part.lane(),
        part.job(),
        states,
        newName,
        after,
        null,
        memoryMb,
        slots,
        timeLimit == null ? null : timeLimit.toMillis(),
        null);
  }

  private RerunProgress send(AllotClient client, JobRerun rerun) {
    try (var _ = new ExitGuard(() -> err().println("\nallot: " + HOW_TO_RESUME))) {
      return client.rerunJob(rerun);
    } catch (ApiException e) {
      ApiError error = e.error();
      // The pool names the field at fault, which here is an option or the argument.
      String cause = error.message().replaceFirst("^job: ", "").replaceFirst("^as: ", "--as: ");
      throw new ApiException(error.code(), passes(error) ? cause + "\n" + HOW_TO_RESUME : cause);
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
          "the job is not whole (%s); close it first or, unless it was cancelled, send it again under its name"
              .formatted(JobText.summary(counts)));
    }
  }
}
