package dev.allot.gateway.call;

import dev.allot.api.AuditAction;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.audit.AuditRows;
import dev.allot.task.TaskId;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import org.jspecify.annotations.Nullable;

/**
 * Enters the calls that store nothing in the audit log. They do not wait for that, as a drain or a
 * backup is most wanted when the pool is unwell.
 */
public record CallNotes(PeerId self, Loop loop, Router router, RpcClient rpc) {
  private static final long PATIENCE_MS = 60_000;
  private static final long REPEAT_MS = 1_000;

  public void ofPool(AuditStamp stamp, AuditAction action, String subject) {
    send(AuditRows.ARCHIVE, AuditRecord.ofPool(stamp, action, subject, ""), loop.nowMs());
  }

  public void ofTask(
      @Nullable AuditStamp stamp, AuditAction action, int lane, String task, String detail) {
    LaneTree lanes = router.view().poolConfig().lanes();
    TaskId id = TaskId.parse(task);
    if (stamp != null && id != null && lanes.has(lane) && !router.view().gates(self)) {
      send(id.shard(), AuditRecord.of(stamp, action, lanes.get(lane), task, detail), loop.nowMs());
    }
  }

  private void send(int shard, AuditRecord entry, long sinceMs) {
    if (loop.nowMs() - sinceMs < PATIENCE_MS) {
      rpc.call(
          shard,
          new Request.NoteCall(entry),
          0,
          Response.Noted.class,
          _ -> {},
          _ -> loop.afterMs(REPEAT_MS, () -> send(shard, entry, sinceMs)));
    }
  }
}
