package dev.allot.worker;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.env.Runner;
import dev.allot.task.TaskId;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What a team asks of its running attempts. Each method answers with its refusal, or null. */
public final class RunControls {
  /** Its orders or its outcome are on their way, so the caller should look again. */
  private static final ApiError NOT_HERE =
      new ApiError(ApiError.Code.UNAVAILABLE, "the task is about to start, or has just ended");

  /** Clients repeat an overtaken signal by themselves, so this must not be taken for one. */
  private static final ApiError FATE_UNKNOWN =
      new ApiError(
          ApiError.Code.CONFLICT,
          "revision: the task's peer has restarted since this call began, and cannot tell whether the signal was sent");

  private final ShardLinks links;

  RunControls(ShardLinks links) {
    this.links = links;
  }

  /** Numbers a signal that is about to be sent. No attempt takes 0. */
  public long ticketFor(String task, int attempt) {
    Execution execution = find(task, attempt);
    return execution == null ? 0 : execution.ticketBase + ++execution.signalTickets;
  }

  /**
   * A ticket is good for one signal, and only until a later ticket has been used. The action is
   * given the lane of a task that gets the signal.
   */
  public @Nullable ApiError signal(
      String task, int attempt, TaskSignal signal, @Nullable Long ticket, IntConsumer onSent) {
    Execution execution = find(task, attempt);
    if (execution == null) {
      return NOT_HERE;
    }
    if (ticket != null) {
      long number = ticket - execution.ticketBase;
      if (number < 1 || number > execution.signalTickets) {
        return ticket > 0 && execution.ticketBase > 0 ? FATE_UNKNOWN : TaskSignal.OVERTAKEN;
      }
      if (number < execution.usedTickets.length()) {
        return execution.usedTickets.get((int) number) ? null : TaskSignal.OVERTAKEN;
      }
      execution.usedTickets.set((int) number);
    }

    execution.run().signal(signal);
    onSent.accept(execution.assignment.team().lane());
    return null;
  }

  public @Nullable ApiError requeue(String task, int attempt, IntConsumer onSent) {
    Execution execution = find(task, attempt);
    if (execution == null) {
      return NOT_HERE;
    }
    if (!execution.assignment.spec().policy().mayBeRequeuedAfter(attempt)) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "id: task %s was not sent as requeueable, or has had too many attempts".formatted(task));
    }
    if (execution.run().requeue()) {
      onSent.accept(execution.assignment.team().lane());
    }
    return null;
  }

  /** For {@link Runner.Run#admit}'s ticket, with the lane of its task. */
  public record Admission(String ticket, int lane) {}

  /** Unlike the others, it throws its refusal, as an {@link ApiException}. */
  public Admission admit(String task, int attempt, ExecRequest request, Sender caller) {
    Execution execution = find(task, attempt);
    if (execution == null) {
      throw new ApiException(NOT_HERE);
    }
    if (!caller.mayEnterTaskOf(execution.assignment.spec().sender())) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          "Authorization: a task can be entered only with the token that sent it, another of the same account, or the admin's");
    }
    Runner.Run process = execution.run().process();
    if (process == null) {
      throw execution.assignment.spec().process().sleepMs() == null
          ? new ApiException(NOT_HERE)
          : new ApiException(ApiError.Code.CONFLICT, "id: the task is a sleep, and has no process");
    }
    return new Admission(process.admit(request), execution.assignment.team().lane());
  }

  public Task.@Nullable Use useOf(String task, int attempt) {
    Execution execution = find(task, attempt);
    Runner.Run process = execution == null ? null : execution.run().process();
    return process == null ? null : process.use();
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
