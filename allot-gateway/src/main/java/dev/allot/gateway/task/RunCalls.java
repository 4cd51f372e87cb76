package dev.allot.gateway.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditAction;
import dev.allot.api.Explanation;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.CallNotes;
import dev.allot.gateway.job.Recheck;
import dev.allot.lane.Lane;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.task.TaskRules;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The calls that go to the worker of a running attempt. Its shard stores nothing of them. */
public final class RunCalls {
  private static final long TIMEOUT_MS = 2_000;

  private final RpcClient rpc;
  private final TaskCalls tasks;
  private final CallNotes notes;

  /**
   * What a sender of a signal has seen of a task.
   *
   * @param ticket the signal's place among those to the attempt
   */
  private record Seen(String task, int attempt, @Nullable Long ticket) {
    private static final Pattern TEXT = Pattern.compile("([^.]+)\\.(\\d{1,9})(?:\\.(\\d{1,18}))?");

    static Seen parse(String text) {
      Matcher parts = TEXT.matcher(text);
      if (!parts.matches()) {
        throw ApiException.invalid("revision: must be as GET /v1/tasks/{id}/revision gives it");
      }
      return new Seen(
          parts.group(1),
          Integer.parseInt(parts.group(2)),
          parts.group(3) == null ? null : Long.valueOf(parts.group(3)));
    }

    String text() {
      return task + "." + attempt + (ticket == null ? "" : "." + ticket);
    }
  }

  public RunCalls(RpcClient rpc, TaskCalls tasks, CallNotes notes) {
    this.notes = notes;
    this.rpc = rpc;
    this.tasks = tasks;
  }

  public void revision(String id, Reply<String> reply) {
    look(id, reply.mapping(Seen::text));
  }

  private void look(String id, Reply<Seen> reply) {
    Consumer<Task> count =
        task -> {
          ask(
              task,
              call -> new CallMessage.CountSignals(call, task.id(), task.attempts()),
              Response.SignalsCounted.class,
              reply.mapping(counted -> new Seen(task.id(), task.attempts(), counted.ticket())));
        };
    tasks.read(id, 0, Reply.of(count, reply::fail));
  }

  /** With no revision it reads one, as a caller that still waits then has sent no later signal. */
  public void signal(
      String id,
      TaskSignal signal,
      @Nullable String revision,
      Recheck recheck,
      AuditStamp stamp,
      Reply<Task> reply) {
    TaskRules.check(signal);
    if (revision != null) {
      send(id, signal, Seen.parse(revision), recheck, stamp, reply);
      return;
    }
    Consumer<ApiError> againIfOvertaken =
        error -> {
          if (error.code() == ApiError.Code.OVERTAKEN) {
            signal(id, signal, null, recheck, stamp, reply);
          } else {
            reply.fail(error);
          }
        };
    look(
        id,
        Reply.of(
            seen -> send(id, signal, seen, recheck, stamp, Reply.of(reply::ok, againIfOvertaken)),
            reply::fail));
  }

  private void send(
      String id,
      TaskSignal signal,
      Seen seen,
      Recheck recheck,
      AuditStamp stamp,
      Reply<Task> reply) {
    Consumer<Task> compare =
        task -> {
          if (!task.id().equals(seen.task()) || task.attempts() != seen.attempt()) {
            reply.fail(TaskSignal.OVERTAKEN);
          } else if (recheck.passes(reply::fail)) {
            tell(
                task,
                call ->
                    new CallMessage.SignalRun(
                        call, task.id(), seen.attempt(), signal, seen.ticket(), stamp),
                noting(stamp, AuditAction.TASK_SIGNAL, signal.signal(), reply));
          }
        };
    tasks.read(id, 0, Reply.of(compare, reply::fail));
  }

  /** An attempt that has ended is left as it is, so a repeated call stops no later one. */
  public void requeue(String id, int attempt, AuditStamp stamp, Reply<Task> reply) {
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
                tell(
                    task,
                    call -> new CallMessage.RequeueRun(call, task.id(), attempt, stamp),
                    noting(stamp, AuditAction.TASK_REQUEUE, "", reply));
              }
            },
            reply::fail));
  }

  /** A worker can make no call. A stable peer writes the audit entry itself. */
  private Reply<Task> noting(
      AuditStamp stamp, AuditAction action, String detail, Reply<Task> reply) {
    return reply.mapping(
        task -> {
          View view = notes.router().view();
          Lane lane = view.poolConfig().lanes().leaf(task.lane());
          if (lane != null && view.gates(workerOf(task))) {
            notes.ofTask(stamp, action, lane.id(), task.id(), detail);
          }
          return task;
        });
  }

  private static PeerId workerOf(Task running) {
    return new PeerId(HexFormat.fromHexDigitsToLong(requireNonNull(running.peers()).getLast()));
  }

  private void tell(Task task, LongFunction<CallMessage> message, Reply<Task> reply) {
    Consumer<Response.RunTold> onAnswer =
        told -> {
          if (told.refusal() != null) {
            reply.fail(told.refusal());
          } else {
            reply.ok(task);
          }
        };
    ask(task, message, Response.RunTold.class, Reply.of(onAnswer, reply::fail));
  }

  <R extends Response> void ask(
      Task task, LongFunction<CallMessage> message, Class<R> type, Reply<R> reply) {
    if (task.state() != Task.State.RUNNING) {
      reply.fail(conflict("id: task " + task.id() + " is not running"));
      return;
    }
    if (task.cause() == Explanation.Cause.SUSPENDED) {
      reply.fail(
          new ApiError(
              ApiError.Code.UNAVAILABLE,
              "task " + task.id() + " waits to go on, as its peer fell silent; see `allot why`"));
      return;
    }
    PeerId worker = workerOf(task);
    rpc.ask(
        worker,
        message,
        TIMEOUT_MS,
        response -> {
          if (!type.isInstance(response)) {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "peer " + worker + ", which runs the task, did not answer"));
          } else {
            reply.ok(type.cast(response));
          }
        });
  }

  private static ApiError conflict(String message) {
    return new ApiError(ApiError.Code.CONFLICT, message);
  }
}
