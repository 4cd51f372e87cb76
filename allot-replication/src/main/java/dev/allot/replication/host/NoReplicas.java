package dev.allot.replication.host;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.replication.Replication;
import dev.allot.replication.ReplicationMessage;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;
import java.util.List;

/** The replication of a worker-only peer, which never opens a store. */
public final class NoReplicas implements Replication {
  private boolean admitted;

  @Override
  public void viewChanged(View view) {
    admitted = true;
  }

  @Override
  public void receive(PeerId from, ReplicationMessage message) {}

  @Override
  public void refused(Address address) {}

  @Override
  public boolean caughtUp() {
    return admitted;
  }

  @Override
  public void forceRecovery(
      int shard, boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost) {
    whatCouldBeLost.fail(
        new ApiError(
            ApiError.Code.INVALID, "this peer is worker-only; give the --url of a stable peer"));
  }

  @Override
  public List<String> waitingFor() {
    return List.of();
  }
}
