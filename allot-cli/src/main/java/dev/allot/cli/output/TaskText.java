package dev.allot.cli.output;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Attempt;
import dev.allot.api.ByteSizes;
import dev.allot.api.LongOutput;
import dev.allot.api.Result;
import dev.allot.api.SlowStart;
import dev.allot.api.Task;
import dev.allot.api.Times;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tasks for people. */
public final class TaskText {
  private TaskText() {}

  public static void print(Task task, PrintWriter out) {
    var table = Table.ofFields();
    table.add("id", task.id());
    table.add("lane", task.lane());
    table.addUnlessNull("key", task.key());
    table.addUnlessNull("job", task.job());
    table.addUnlessNull("command", task.command());
    table.addUnlessNull("submitter", task.submitter());
    table.add("state", outcome(task));
    table.add("attempts", task.attempts());
    for (Attempt earlier : requireNonNullElse(task.earlierAttempts(), List.<Attempt>of())) {
      table.add("attempt " + earlier.attempt(), endOf(earlier));
    }
    table.addUnlessNull(
        "ran on",
        task.peers() == null || task.peers().isEmpty() ? null : String.join(", ", task.peers()));
    table.addUnlessNull("host", host(task));
    table.add("accepted", Text.time(task.acceptedAtMs()));
    Result result = task.result();
    Long startedAtMs = result == null ? task.startedAtMs() : result.startedAtMs();
    table.addUnlessNull("started", startedAtMs == null ? null : Text.time(startedAtMs));
    if (result != null) {
      table.addUnlessNull("slow start", stagesOf(result.slowStart()));
      table.add("finished", Text.time(result.finishedAtMs()));
      table.addUnlessNull("peer", result.peer());
      table.addUnlessNull("evictions", result.evictions());
      table.addUnlessNull("slowed", seconds(result.slowedMs()));
      table.addUnlessNull(
          "mean speed", result.meanSpeed() == null ? null : Text.percent(result.meanSpeed()));
      table.addUnlessNull(
          "made way for",
          result.slowedFor() == null ? null : String.join(", ", result.slowedFor()));
      table.addUnlessNull("suspended", seconds(result.suspendedMs()));
      table.addUnlessNull("cpu", seconds(result.cpuMs()));
      table.addUnlessNull(
          "peak memory",
          result.peakMemoryMb() == null ? null : Text.count(result.peakMemoryMb()) + " MiB");
      table.add("charged", Text.seconds(result.chargedMs()) + " slot-seconds");
    }
    addUse(task, table);
    table.addUnlessNull("stdout file", task.stdoutFile());
    table.addUnlessNull("stderr file", task.stderrFile());
    table.addUnlessNull("output", absentOutput(task));
    if (result != null) {
      table.addUnlessNull("all stdout", placeOf(result.longOutput()));
      table.addUnlessNull("all stderr", placeOf(result.longStderr()));
    }
    table.print(out);
    if (result != null && !result.output().isEmpty()) {
      out.println();
      out.println(Text.printableLines(result.output()));
    }
    if (result != null && result.stderr() != null) {
      out.println();
      out.println("Standard error:");
      out.println(Text.printableLines(result.stderr()));
    }
  }

  private static void addUse(Task task, Table table) {
    if (task.cpuMs() != null) {
      table.add("slots", requireNonNull(task.slots()));
      table.add("cpu", Text.seconds(task.cpuMs()) + " seconds");
      table.add(
          "memory",
          "%s of %s MiB"
              .formatted(
                  Text.count(requireNonNull(task.memoryMb())),
                  Text.count(requireNonNull(task.memoryLimitMb()))));
      table.add("peak memory", Text.count(requireNonNull(task.peakMemoryMb())) + " MiB");
    }
  }

  private static @Nullable String stagesOf(@Nullable SlowStart start) {
    return start == null
        ? null
        : start.stages().entrySet().stream()
            .map(stage -> stage.getKey().replace('_', ' ') + " " + Text.count(stage.getValue()))
            .collect(Collectors.joining(", ", Text.count(start.total()) + " ms: ", ""));
  }

  private static @Nullable String placeOf(@Nullable LongOutput stream) {
    return stream == null
        ? null
        : ByteSizes.format(stream.bytes())
            + switch (stream.place()) {
              case STORE -> ", in the file store";
              case PEER -> ", not in the file store when it ended";
              case NOWHERE -> ", of which its peer's disk refused some";
            };
  }

  private static @Nullable String seconds(@Nullable Long ms) {
    return ms == null || ms == 0 ? null : Text.seconds(ms) + " seconds";
  }

  /** One line with tabs between its fields, as a stream cannot be aligned. */
  public static String line(Task task) {
    String key = requireNonNullElse(task.key(), "-");
    return Stream.of(task.id(), task.lane(), key, outcome(task))
        .map(Text::printable)
        .collect(Collectors.joining("\t"));
  }

  /** Its {@link #state} and, as that may be why it failed, how it was slowed. */
  public static String outcome(Task task) {
    String slowing = slowingOfFailure(task);
    return state(task) + (slowing == null ? "" : "; it " + slowing);
  }

  public static @Nullable String slowingOfFailure(Task task) {
    return task.state() == Task.State.FAILED && task.result() != null
        ? task.result().slowing()
        : null;
  }

  /** The state, with the speed, the cause, or the exit code and reason where they add something. */
  static String state(Task task) {
    String state = Text.word(task.state());
    Result result = task.result();
    if (result != null) {
      return result.reason() != null && result.reason().startsWith(state)
          ? result.reason()
          : ending(state, result.exitCode(), result.reason());
    }
    if (Boolean.TRUE.equals(task.suspended())) {
      return state + ", suspended";
    }
    if (task.speed() != null && task.speed() < 1) {
      return state + ", slowed to " + (int) (100 * task.speed()) + "%";
    }
    return task.cause() == null ? state : state + ": " + Text.word(task.cause()).replace('_', ' ');
  }

  static @Nullable String host(Task task) {
    return task.result() == null ? task.host() : task.result().host();
  }

  private static String endOf(Attempt attempt) {
    String where = attempt.host() == null ? "" : " on " + attempt.host();
    String ran = Times.roughly(attempt.endedAtMs() - attempt.startedAtMs());
    return ending(
        "ended " + Text.time(attempt.endedAtMs()) + where + " after " + ran,
        attempt.exitCode(),
        attempt.reason());
  }

  private static String ending(String words, @Nullable Integer exitCode, @Nullable String reason) {
    return words
        + (exitCode == null || exitCode == 0 ? "" : ", exit code " + exitCode)
        + (reason == null ? "" : ": " + reason);
  }

  /** Why there is no output to show; null if there is some, or the task has yet to run. */
  private static @Nullable String absentOutput(Task task) {
    Result result = task.result();
    if (result == null || result.peer() == null) {
      return null;
    }
    if (Boolean.TRUE.equals(result.outputLost()) || task.state() == Task.State.LOST) {
      return "lost with its peer";
    }
    boolean silent = result.output().isEmpty() && result.stderr() == null;
    return silent && task.stdoutFile() == null && task.stderrFile() == null
        ? "nothing printed"
        : null;
  }
}
