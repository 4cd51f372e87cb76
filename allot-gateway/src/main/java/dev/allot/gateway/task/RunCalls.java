package dev.allot.gateway.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.env.PeerId;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.task.TaskRules;
import java.util.HexFormat;
import java.util.function.LongFunction;

/** The calls that go to the worker of a running attempt. Its shard stores nothing of them. */
public final class RunCalls {
  private static final long TIMEOUT_MS = 2_000;

  private final RpcClient rpc;
  private final TaskCalls tasks;

  public RunCalls(RpcClient rpc, TaskCalls tasks) {
    this.rpc = rpc;
    this.tasks = tasks;
  }

  public void signal(String id, TaskSignal signal, Reply<Task> reply) {
    TaskRules.check(signal);
    tasks.read(
        id,
        0,
        Reply.of(
            task ->
                tell(
                    task,
                    call -> new CallMessage.SignalRun(call, task.id(), task.attempts(), signal),
                    reply),
            reply::fail));
  }

  /** An attempt that has ended is left as it is, so a repeated call stops no later one. */
  public void requeue(String id, int attempt, Reply<Task> reply) {
    tasks.read(
        id,
        0,
        Reply.of(
            task -> {
              boolean waitsAgain = attempt == task.attempts() && task.state() == Task.State.WAITING;
              if (attempt < task.attempts() || waitsAgain) {
                reply.ok(task);
              } else if (attempt > task.attempts()) {
                reply.fail(conflict("attempt: task " + id + " has not begun attempt " + attempt));
              } else {
                tell(task, call -> new CallMessage.RequeueRun(call, task.id(), attempt), reply);
              }
            },
            reply::fail));
  }

  private void tell(Task task, LongFunction<CallMessage> message, Reply<Task> reply) {
    if (task.state() != Task.State.RUNNING) {
      reply.fail(conflict("id: task " + task.id() + " is not running"));
      return;
    }
    var worker = new PeerId(HexFormat.fromHexDigitsToLong(requireNonNull(task.peers()).getLast()));
    rpc.ask(
        worker,
        message,
        TIMEOUT_MS,
        response -> {
          if (!(response instanceof Response.RunTold told)) {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "peer " + worker + ", which runs the task, did not answer"));
          } else if (told.refusal() != null) {
            reply.fail(told.refusal());
          } else {
            reply.ok(task);
          }
        });
  }

  private static ApiError conflict(String message) {
    return new ApiError(ApiError.Code.CONFLICT, message);
  }
}
