package dev.allot.gateway.task;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import java.util.HexFormat;

/** Asks a running task's worker what the task has used so far. Nothing of that is stored. */
public record UseReader(Router router, RpcClient rpc) {

  /**
   * The task's state matters more than its figures, so a silent worker delays it only this long.
   */
  private static final long TIMEOUT_MS = 500;

  /** It never fails, and answers with the task as it is if there are no figures. */
  public void addUse(Task task, Reply<Task> reply) {
    if (task.state() != Task.State.RUNNING) {
      reply.ok(task);
      return;
    }
    rpc.ask(
        new PeerId(HexFormat.fromHexDigitsToLong(requireNonNull(task.peers()).getLast())),
        call -> new CallMessage.ReadUse(call, task.id(), task.attempts()),
        TIMEOUT_MS,
        answer ->
            reply.ok(
                answer instanceof Response.UseRead used && used.use() != null
                    ? task.withUse(used.use())
                    : task));
  }
}
