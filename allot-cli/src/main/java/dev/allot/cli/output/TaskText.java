package dev.allot.cli.output;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Result;
import dev.allot.api.Task;
import java.io.PrintWriter;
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
    table.add("state", outcome(task));
    table.add("attempts", task.attempts());
    table.addUnlessNull(
        "ran on",
        task.peers() == null || task.peers().isEmpty() ? null : String.join(", ", task.peers()));
    table.add("accepted", Text.time(task.acceptedAtMs()));
    Result result = task.result();
    if (result != null) {
      table.addUnlessNull(
          "started", result.startedAtMs() == null ? null : Text.time(result.startedAtMs()));
      table.add("finished", Text.time(result.finishedAtMs()));
      table.addUnlessNull("peer", result.peer());
      table.addUnlessNull("host", result.host());
      table.addUnlessNull("suspended", seconds(result.suspendedMs()));
      table.addUnlessNull("cpu", seconds(result.cpuMs()));
      table.addUnlessNull(
          "peak memory",
          result.peakMemoryMb() == null ? null : Text.count(result.peakMemoryMb()) + " MiB");
      table.add("charged", Text.seconds(result.chargedMs()) + " slot-seconds");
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

  /** The state, with the exit code and reason where they add something. */
  public static String outcome(Task task) {
    String state = Text.word(task.state());
    Result result = task.result();
    if (result != null && result.reason() != null && result.reason().startsWith(state)) {
      return result.reason();
    }
    var words = new StringBuilder(state);
    if (Boolean.TRUE.equals(task.suspended())) {
      words.append(", suspended");
    }
    if (result != null && result.exitCode() != null && result.exitCode() != 0) {
      words.append(", exit code ").append(result.exitCode());
    }
    if (result != null && result.reason() != null) {
      words.append(": ").append(result.reason());
    }
    return words.toString();
  }
}
