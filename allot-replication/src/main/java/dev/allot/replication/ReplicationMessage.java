package dev.allot.replication;

import dev.allot.env.Message;
import java.util.List;

/** The messages of replication. */
public sealed interface ReplicationMessage extends Message {
  /** What one turn has to say to one peer, about all the shards that they share. */
  record Parcel(List<ShardMessage> messages) implements ReplicationMessage {}
}
