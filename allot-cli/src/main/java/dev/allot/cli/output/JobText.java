package dev.allot.cli.output;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.Times;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Jobs for people. */
public final class JobText {
  public static final String ABANDONED =
      "the job failed, as its sender gave up on some of its tasks";

  private static final Comparator<Job> UNFINISHED_THEN_LATEST =
      Comparator.comparing((Job job) -> job.state().ended())
          .thenComparingLong(job -> -requireNonNullElse(job.acceptedAtMs(), 0L));

  public static final String IN_DOUBT =
      "the pool cannot tell whether all of the job's tasks succeeded, as some were lost in a"
          + " recovery, or expired before the rest came; send it under a new name";

  private JobText() {}

  public static void print(List<Job> jobs, PrintWriter out) {
    print(jobs, table(), out);
  }

  public static Table table() {
    return new Table(
        "JOB",
        "LANE",
        ">WAITING",
        ">RUNNING",
        ">SUCCEEDED",
        ">FAILED",
        ">CANCELLED",
        ">LOST",
        ">SLOWED",
        ">SUSPENDED",
        ">TIME LEFT",
        ">ID",
        "STATE");
  }

  /** For one part of a long list. */
  public static void print(List<Job> jobs, Table table, PrintWriter out) {
    for (Job job : jobs.stream().sorted(UNFINISHED_THEN_LATEST).toList()) {
      Stream<String> counts =
          Stream.of(Task.State.values()).map(state -> Text.count(count(job, state)));
      Stream<String> rest =
          Stream.of(
              Text.count(job.slowed()),
              Text.count(job.suspended()),
              requireNonNullElse(timeLeft(job), "-"),
              job.id() == 0 ? "-" : Long.toString(job.id()),
              stateOf(job));
      table.add(Streams.concat(Stream.of(job.job(), job.lane()), counts, rest).toArray());
    }
    table.print(out);
  }

  private static String stateOf(Job job) {
    if (job.state() == Job.State.SUCCEEDED && job.skipped() == job.total()) {
      return "succeeded (skipped)";
    }
    String more =
        job.rerun() != null
            ? "in its rerun"
            : job.held() > 0 ? Text.count(job.held()) + " held" : gaps(job);
    boolean onlyCancelled =
        job.state() == Job.State.FAILED
            && job.cancelled() > job.skipped()
            && job.failed() + job.lost() == 0;
    String word = Text.word(job.state()) + (onlyCancelled ? " (cancelled)" : "");
    return word + (more.isEmpty() ? "" : " (" + more + ")");
  }

  /** What its sender has declared and not sent. Empty if it is all there. */
  public static String gaps(Job job) {
    if (job.missing() > 0) {
      return Text.count(job.missing(), "task") + " not sent";
    }
    return job.openParts().isEmpty() ? "" : "the rest not sent";
  }

  /** Whether it has failed though neither its counts nor its gaps show why. */
  public static boolean isAbandoned(Job job) {
    return job.state() == Job.State.FAILED
        && job.succeeded() + job.skipped() == job.total()
        && gaps(job).isEmpty();
  }

  /** The counts that are not zero. */
  public static String summary(Job job) {
    List<String> parts = new ArrayList<>();
    for (Task.State state : Task.State.values()) {
      boolean running = state == Task.State.RUNNING;
      long tasks = count(job, state) - (state == Task.State.CANCELLED ? job.skipped() : 0);
      if (tasks > 0) {
        String slowed =
            running && job.slowed() > 0 ? " (" + Text.count(job.slowed()) + " slowed)" : "";
        parts.add(
            Text.count(tasks)
                + " "
                + Text.word(state)
                + slowed
                + (state == Task.State.WAITING && job.held() > 0
                    ? " (" + Text.count(job.held()) + " held)"
                    : ""));
      }
      if (running && job.suspended() > 0) {
        parts.add(Text.count(job.suspended()) + " suspended");
      }
    }

    if (job.skipped() > 0) {
      parts.add(Text.count(job.skipped()) + " skipped");
    }
    if (!gaps(job).isEmpty()) {
      parts.add(gaps(job));
    }
    return parts.isEmpty() ? "no tasks" : String.join(", ", parts);
  }

  /**
   * Slowing may be why they failed, as a program's own timeouts run on. Null if none was slowed.
   */
  public static @Nullable String slowingOf(List<Task> latestFailures) {
    List<Task> slowed =
        latestFailures.stream().filter(task -> TaskText.slowingOfFailure(task) != null).toList();
    if (slowed.isEmpty()) {
      return null;
    }
    Task example = slowed.getFirst();
    return Text.printable(
        "Slowing may have caused %d of the latest %s: task %s %s."
            .formatted(
                slowed.size(),
                Text.count(latestFailures.size(), "failure"),
                example.id(),
                TaskText.slowingOfFailure(example)));
  }

  /** Null if it has ended, or that cannot be told. */
  public static @Nullable String timeLeft(Job job) {
    return job.expectedFinishAtMs() == null
        ? null
        : Times.roughly(Math.max(1_000, job.expectedFinishAtMs() - System.currentTimeMillis()));
  }

  /** A suspended task gets nowhere, so people do not count it as running. */
  private static long count(Job job, Task.State state) {
    return job.count(state) - (state == Task.State.RUNNING ? job.suspended() : 0);
  }
}
