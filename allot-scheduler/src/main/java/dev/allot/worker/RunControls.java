package dev.allot.worker;

import dev.allot.api.ApiError;
import dev.allot.api.TaskSignal;
import dev.allot.task.TaskId;
import org.jspecify.annotations.Nullable;

/** What a team asks of its running attempts. Each method answers with its refusal, or null. */
public final class RunControls {
  /** Its orders or its outcome are on their way, so the caller should look again. */
  private static final ApiError NOT_HERE =
      new ApiError(ApiError.Code.UNAVAILABLE, "the task is about to start, or has just ended");

  private final ShardLinks links;

  /** A signal, and its place among those to its attempt. */
  record Sent(long number, TaskSignal signal) {}

  RunControls(ShardLinks links) {
    this.links = links;
  }

  public long signalsTo(String task, int attempt) {
    Execution execution = find(task, attempt);
    Sent last = execution == null ? null : execution.lastSignal;
    return last == null ? 0 : last.number();
  }

  /** {@code earlier} is how many signals its sender knows of, so that a late copy does nothing. */
  public @Nullable ApiError signal(
      String task, int attempt, TaskSignal signal, @Nullable Long earlier) {
    Execution execution = find(task, attempt);
    if (execution == null) {
      return NOT_HERE;
    }
    long sent = signalsTo(task, attempt);
    if (earlier != null && earlier != sent) {
      return new Sent(earlier + 1, signal).equals(execution.lastSignal)
          ? null
          : TaskSignal.OVERTAKEN;
    }
    execution.lastSignal = new Sent(sent + 1, signal);
    execution.run().signal(signal);
    return null;
  }

  public @Nullable ApiError requeue(String task, int attempt) {
    Execution execution = find(task, attempt);
    if (execution == null) {
      return NOT_HERE;
    }
    if (!execution.assignment.spec().policy().mayBeRequeuedAfter(attempt)) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "id: task %s was not sent as requeueable, or has had too many attempts".formatted(task));
    }
    execution.run().requeue();
    return null;
  }

  private @Nullable Execution find(String task, int attempt) {
    TaskId id = TaskId.parse(task);
    return links.executions().stream()
        .filter(each -> each.started() && each.assignment.attempt() == attempt)
        .filter(each -> new TaskId(each.shard, each.assignment.task()).equals(id))
        .findAny()
        .orElse(null);
  }
}
