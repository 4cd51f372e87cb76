package dev.allot.cli.output;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.Times;
import java.io.PrintWriter;
import java.util.List;

/** Tasks in any state, a line for each. A long listing is printed a part at a time. */
public final class TaskTable {
  private static final int MAX_COMMAND_CHARS = 60;
  private static final int MAX_STATE_CHARS = 60;

  private final Table table =
      new Table(
          "ID", "NAME", "LANE", "SUBMITTER", "STATE", ">TIME", ">CPU", ">MIB", "HOST", "COMMAND");

  public void print(List<Task> tasks, PrintWriter out) {
    long nowMs = System.currentTimeMillis();
    for (Task task : tasks) {
      table.add(
          task.id(),
          name(task),
          task.lane(),
          requireNonNullElse(task.submitter(), "-"),
          state(task),
          time(task, nowMs),
          cpu(task),
          memory(task),
          requireNonNullElse(TaskText.host(task), "-"),
          Ascii.truncate(requireNonNullElse(task.command(), "-"), MAX_COMMAND_CHARS, "..."));
    }
    table.print(out);
  }

  /** A key with a colon can stand for the id. Most others were drawn at random. */
  private static String name(Task task) {
    return task.key() != null && task.key().contains(":")
        ? task.key()
        : requireNonNullElse(task.job(), "-");
  }

  private static String state(Task task) {
    return Ascii.truncate(TaskText.state(task), MAX_STATE_CHARS, "...") + slowing(task);
  }

  private static String slowing(Task task) {
    Result result = task.result();
    if (result == null || TaskText.slowingOfFailure(task) == null) {
      return "";
    }
    List<String> lanes = requireNonNullElse(result.slowedFor(), List.of());
    return (result.meanSpeed() == null
            ? " (was suspended"
            : " (was slowed to " + (int) (100 * result.meanSpeed()) + "%")
        + (lanes.isEmpty() ? ")" : " for " + String.join(", ", lanes) + ")");
  }

  private static String cpu(Task task) {
    Long ms = task.result() == null ? task.cpuMs() : task.result().cpuMs();
    return ms == null ? "-" : Times.roughly(ms);
  }

  /** What it holds and may hold, or the most that it held. */
  private static String memory(Task task) {
    if (task.memoryMb() != null) {
      return task.memoryMb() + "/" + task.memoryLimitMb();
    }
    Long peakMb = task.result() == null ? null : task.result().peakMemoryMb();
    return peakMb == null ? "-" : peakMb.toString();
  }

  /** How long it has waited, has run, or ran. */
  private static String time(Task task, long nowMs) {
    Result result = task.result();
    if (result == null) {
      return Times.roughly(nowMs - requireNonNullElse(task.startedAtMs(), task.acceptedAtMs()));
    }
    return result.startedAtMs() == null
        ? "-"
        : Times.roughly(result.finishedAtMs() - result.startedAtMs());
  }
}
