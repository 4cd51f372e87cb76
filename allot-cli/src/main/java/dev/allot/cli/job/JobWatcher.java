package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;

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
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a job's counts to its end. */
public final class JobWatcher {
  private static final long FIRST_PAUSE_MS = 20;
  private static final long LONGEST_PAUSE_MS = 1_000;
  private static final int FAILURES_READ = 100;

  private static final Pattern ID = Pattern.compile("(?:id:)?([1-9]\\d{0,15})");

  private JobWatcher() {}

  /** The jobs of this name in each lane under {@code lane}, or the job that has this id. */
  public static List<Job> find(AllotClient client, @Nullable String lane, String name) {
    List<Job> byId = meantById(client, lane, name);
    List<Job> parts = byId.isEmpty() ? client.jobs(lane, name) : byId;
    if (parts.isEmpty()) {
      String where = lane == null ? "" : " in lane " + lane;
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "there is no job '" + name + "'" + where + "; `allot job list` shows them");
    }
    return parts;
  }

  /** The job whose id this text is, if any. With a lane, it can only be a name. */
  public static List<Job> meantById(AllotClient client, @Nullable String lane, String text) {
    Matcher id = ID.matcher(text);
    List<Job> found =
        lane == null && id.matches() ? withId(client, Long.parseLong(id.group(1))) : List.of();
    if (found.isEmpty()) {
      return found;
    }
    Job meant = found.getFirst();
    for (Job named : client.jobs(null, text)) {
      if (named.id() != meant.id()) {
        throw ApiException.invalid(
            "'%s' is both the name of a job and the id of job %s; write id:%d for that one, or add --lane %s for the name"
                .formatted(text, meant.job(), meant.id(), named.lane()));
      }
    }
    return found;
  }

  private static List<Job> withId(AllotClient client, long id) {
    try {
      return List.of(client.job(id));
    } catch (ApiException e) {
      if (e.error().code() == ApiError.Code.NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }

  /** A lane that cannot be used has none, as it is for a submission to refuse it. */
  static Optional<Job> inLane(AllotClient client, String lane, String name) {
    try {
      // A lane that was once a group also lists its former children's jobs.
      return client.jobs(lane, name).stream().filter(job -> job.lane().equals(lane)).findAny();
    } catch (ApiException e) {
      if (Set.of(ApiError.Code.INVALID, ApiError.Code.FORBIDDEN).contains(e.error().code())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public static Job sum(List<Job> parts) {
    return parts.stream().reduce(Job::plus).orElseThrow();
  }

  /** Reads the counts until the job has ended, with any rerun, and returns the last. */
  public static Job watch(Supplier<Job> counts, Consumer<Job> observer) {
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS)) {
      Job job = counts.get();
      observer.accept(job);
      if (job.state().ended()) {
        return job;
      }
      LockSupport.parkNanos(Duration.ofMillis(pauseMs).toNanos());
    }
  }

  /**
   * Shows progress, then the counts, and returns whether the job has succeeded.
   *
   * @param first reads the job's counts in each of its lanes
   */
  public static boolean await(AllotClient client, Supplier<List<Job>> first, PrintWriter err) {
    Supplier<List<Job>> parts = outlastingExpiry(client, first);
    Job ended;
    List<Job> atFirst = parts.get();
    var gaps = new GapNotice(err);
    try (var progress =
            new ProgressBar(err, "finished", sum(atFirst).total() + sum(atFirst).missing());
        var _ =
            LateNotice.ofStuckTask(client, () -> firstWaiting(client, atFirst.getFirst()), err)) {
      ended =
          watch(
              () -> sum(parts.get()),
              job -> {
                progress.show(job.total() - job.unfinished());
                gaps.see(job);
              });
    }
    err.println(JobText.summary(ended));
    UnmatchedGlobs.tell(client, atFirst, err);
    return succeeded(client, ended, parts, err);
  }

  /** Reads a job's parts, and those of its rerun once the job has expired while that runs. */
  public static Supplier<List<Job>> outlastingExpiry(AllotClient client, Supplier<List<Job>> job) {
    return new Supplier<>() {
      private Supplier<List<Job>> current = job;
      private List<Job> last = List.of();

      @Override
      public List<Job> get() {
        try {
          last = withVanished(client, last, current.get());
          return last;
        } catch (ApiException e) {
          List<Job> open =
              last.stream().filter(part -> part.state() != Job.State.SUCCEEDED).toList();
          if (e.error().code() != ApiError.Code.NOT_FOUND
              || open.isEmpty()
              || open.stream().anyMatch(part -> part.rerun() == null)) {
            throw e;
          }
          last = List.of();
          current =
              () ->
                  open.stream()
                      .flatMap(
                          part -> find(client, part.lane(), requireNonNull(part.rerun())).stream())
                      .toList();
          return get();
        }
      }
    };
  }

  /** A lane that has expired or been renamed must not leave the others to pass for the job. */
  private static List<Job> withVanished(AllotClient client, List<Job> before, List<Job> now) {
    Set<Long> listed = now.stream().map(Job::id).collect(Collectors.toSet());
    Stream<Job> vanished =
        before.stream()
            .filter(part -> !listed.contains(part.id()) && part.total() > 0)
            .map(part -> part.state().ended() ? part : client.job(part.id()));
    return Stream.concat(now.stream(), vanished).toList();
  }

  /** Whether a job that has ended has succeeded. It says what the counts alone do not. */
  public static boolean succeeded(
      AllotClient client, Job ended, Supplier<List<Job>> parts, PrintWriter err) {
    if (ended.rerun() != null) {
      List<Job> reruns =
          parts.get().stream()
              .filter(part -> part.rerun() != null)
              .flatMap(part -> client.jobs(part.lane(), part.rerun()).stream())
              .toList();
      if (!reruns.isEmpty()) {
        err.println(
            "What did not succeed was run again, as " + Text.printable(ended.rerun()) + ":");
        err.println(JobText.summary(sum(reruns)));
        var _ = succeeded(client, sum(reruns), () -> reruns, err);
      }
    } else if (ended.state() == Job.State.UNKNOWN) {
      err.println("allot: " + JobText.IN_DOUBT);
    } else if (JobText.isAbandoned(ended)) {
      err.println("allot: " + JobText.ABANDONED);
    } else if (ended.failed() > 0) {
      tellOfSlowing(client, ended.job(), parts.get().stream().map(Job::lane).toList(), err);
    }
    return ended.state() == Job.State.SUCCEEDED;
  }

  /** Says once that a job lacks tasks, if none has come for a while. */
  private static final class GapNotice {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final PrintWriter err;
    private long tasks;
    private long sinceNanos = System.nanoTime();
    private boolean told;

    GapNotice(PrintWriter err) {
      this.err = err;
    }

    void see(Job job) {
      if (job.total() != tasks) {
        tasks = job.total();
        sinceNanos = System.nanoTime();
      }
      boolean stalled = System.nanoTime() - sinceNanos > PATIENCE.toNanos();
      if (stalled && !told && !JobText.gaps(job).isEmpty()) {
        told = true;
        err.println(
            "allot: waiting, with %s. If the job's sender has stopped, send it again under its name, or close or cancel it."
                .formatted(JobText.gaps(job)));
      }
    }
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
