package dev.allot.cli.output;

import dev.allot.api.Job;
import dev.allot.api.Task;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Jobs for people. */
public final class JobText {
  private JobText() {}

  public static void print(List<Job> jobs, PrintWriter out) {
    var table =
        new Table(
            "JOB", "LANE", ">WAITING", ">RUNNING", ">SUCCEEDED", ">FAILED", ">CANCELLED", ">LOST");
    for (Job job : jobs) {
      Stream<String> counts =
          Stream.of(Task.State.values()).map(state -> Text.count(job.count(state)));
      table.add(Stream.concat(Stream.of(job.job(), job.lane()), counts).toArray());
    }
    table.print(out);
  }

  /** The counts that are not zero. */
  public static String summary(Job job) {
    return Stream.of(Task.State.values())
        .filter(state -> job.count(state) > 0)
        .map(state -> Text.count(job.count(state)) + " " + Text.word(state))
        .collect(Collectors.joining(", "));
  }
}
