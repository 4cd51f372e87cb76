package dev.allot.replication;

import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;
import java.util.List;

/** One incarnation's copies of shards, and its part in keeping each on three disks. */
public interface Replication {
  void viewChanged(View view);

  void receive(PeerId from, ReplicationMessage message);

  /** See {@link dev.allot.env.Network.Listener#refused}. */
  void refused(Address address);

  /**
   * Whether the shards have had their copies at some time since this incarnation joined. It never
   * turns false, or each failure would make every peer unready.
   */
  boolean caughtUp();

  /** The operator's word on a shard that waits for disks: go on with what can be reached. */
  void forceRecovery(int shard, boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost);

  /** Which shards wait for which disks, and any damage here, in sentences for an operator. */
  List<String> waitingFor();
}
