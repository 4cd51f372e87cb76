package dev.allot.replication;

import dev.allot.env.Message;

/** The messages of replication. */
public sealed interface ReplicationMessage extends Message {
  /** A replica has synced the owner's log up to an index. */
  record Synced(int shard, long term, long index) implements ReplicationMessage {}
}
