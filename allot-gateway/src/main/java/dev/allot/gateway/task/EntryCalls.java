package dev.allot.gateway.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.AuditAction;
import dev.allot.api.ExecRequest;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.env.Address;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.job.Recheck;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;

/**
 * Lets a caller into a running task. The worker gives a ticket, which goes no further until the
 * audit log has the entry. The command and its bytes never pass through the protocol.
 */
public record EntryCalls(RpcClient rpc, FreshViews fresh, TaskCalls tasks, RunCalls runs) {

  /** Whoever shows the ticket at the worker's port for peers gets the command's streams. */
  public record Pass(Address worker, String ticket) {}

  public void enter(
      String id,
      ExecRequest request,
      Sender caller,
      Recheck recheck,
      AuditStamp stamp,
      Reply<Pass> reply) {
    TaskRules.check(request);
    fresh.then(
        reply,
        view -> {
          var entry = new Entry(view, request, caller, recheck, stamp, reply);
          tasks.read(id, 0, Reply.of(task -> askWorker(entry, task), reply::fail));
        });
  }

  private record Entry(
      View view,
      ExecRequest request,
      Sender caller,
      Recheck recheck,
      AuditStamp stamp,
      Reply<Pass> reply) {}

  private void askWorker(Entry entry, Task task) {
    runs.ask(
        task,
        call ->
            new CallMessage.EnterRun(
                call, task.id(), task.attempts(), entry.request(), entry.caller()),
        Response.RunEntered.class,
        Reply.of(answer -> audit(entry, task, answer), entry.reply()::fail));
  }

  private void audit(Entry entry, Task task, Response.RunEntered answer) {
    Reply<Pass> reply = entry.reply();
    LaneTree lanes = entry.view().poolConfig().lanes();
    if (answer.refusal() != null) {
      reply.fail(answer.refusal());
    } else if (!lanes.has(answer.lane())) {
      reply.fail(new ApiError(ApiError.Code.UNAVAILABLE, "the task's lane is new to this peer"));
    } else if (entry.recheck().passes(reply::fail)) {
      String command = String.join(" ", entry.request().command());
      Lane lane = lanes.get(answer.lane());
      rpc.call(
          requireNonNull(TaskId.parse(task.id())).shard(),
          new Request.NoteCall(
              AuditRecord.of(entry.stamp(), AuditAction.TASK_EXEC, lane, task.id(), command)),
          0,
          Response.Noted.class,
          _ -> reply.ok(new Pass(answer.address(), answer.ticket())),
          _ ->
              reply.fail(
                  new ApiError(
                      ApiError.Code.UNAVAILABLE,
                      "the audit log could not take the entry, so nothing was run")));
    }
  }
}
