package dev.allot.cli.job;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.cli.output.JobText;
import dev.allot.cli.output.LateNotice;
import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.task.TaskRules;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows a job's counts to its end. */
public final class JobWatcher {
  private static final long FIRST_PAUSE_MS = 20;
  private static final long LONGEST_PAUSE_MS = 1_000;
  private static final int FAILURES_READ = 100;

  private JobWatcher() {}

  /** The job's counts in each lane that has some of it. */
  public static List<Job> find(AllotClient client, @Nullable String lane, String name) {
    List<Job> parts = client.jobs(lane, name);
    if (parts.isEmpty()) {
      String where = lane == null ? "" : " in lane " + lane;
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "there is no job '" + name + "'" + where + "; `allot job list` shows them");
    }
    return parts;
  }

  public static Job sum(List<Job> parts) {
    return parts.stream().reduce(Job::plus).orElseThrow();
  }

  /** Reads the counts until nothing waits or runs, and returns the last. */
  public static Job watch(Supplier<Job> counts, Consumer<Job> observer) {
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS)) {
      Job job = counts.get();
      observer.accept(job);
      if (job.unfinished() == 0) {
        return job;
      }
      LockSupport.parkNanos(Duration.ofMillis(pauseMs).toNanos());
    }
  }

  /**
   * Shows progress, then the counts, and returns whether the job has {@link #succeeded}.
   *
   * @param parts reads the job's counts in each of its lanes
   */
  public static boolean await(AllotClient client, Supplier<List<Job>> parts, PrintWriter err) {
    Job ended;
    List<Job> atFirst = parts.get();
    try (var progress = new ProgressBar(err, "finished", sum(atFirst).total());
        var _ =
            LateNotice.ofStuckTask(client, () -> firstWaiting(client, atFirst.getFirst()), err)) {
      ended = watch(() -> sum(parts.get()), job -> progress.show(job.total() - job.unfinished()));
    }
    err.println(JobText.summary(ended));
    return succeeded(client, ended, parts, err);
  }

  /**
   * Whether every task of a job that has ended succeeded: in the job itself, or when {@code allot
   * job rerun} ran it again, which this waits for.
   */
  public static boolean succeeded(
      AllotClient client, Job ended, Supplier<List<Job>> parts, PrintWriter err) {
    long unsuccessful = ended.total() - ended.succeeded();
    if (unsuccessful == 0) {
      return true;
    }
    String rerun = Rerun.nameAfter(ended.job());
    List<String> lanes = parts.get().stream().map(Job::lane).toList();
    Supplier<List<Job>> rerunParts =
        () -> lanes.stream().flatMap(lane -> client.jobs(lane, rerun).stream()).toList();
    if (TaskRules.nameProblem("job", rerun) != null
        || rerunParts.get().stream().mapToLong(Job::total).sum() != unsuccessful) {
      if (ended.failed() > 0) {
        tellOfSlowing(client, ended.job(), lanes, err);
      }
      return false;
    }
    err.println("What did not succeed was run again, as " + Text.printable(rerun) + ":");
    return await(client, rerunParts, err);
  }

  private static Optional<String> firstWaiting(AllotClient client, Job job) {
    TaskQuery waiting =
        TaskQuery.ALL.inLane(job.lane()).ofJob(job.job()).inStates(Set.of(Task.State.WAITING));
    return client.tasks(waiting, null, 1).tasks().stream().map(Task::id).findFirst();
  }

  private static void tellOfSlowing(
      AllotClient client, String job, List<String> lanes, PrintWriter err) {
    TaskQuery failed = TaskQuery.ALL.ofJob(job).inStates(Set.of(Task.State.FAILED));
    String slowing =
        JobText.slowingOf(
            lanes.stream()
                .flatMap(lane -> client.tasks(failed.inLane(lane)))
                .limit(FAILURES_READ)
                .toList());
    if (slowing != null) {
      err.println(slowing);
    }
  }
}
