package dev.allot.view;

import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What replicas and operators tell the view about shards. */
public sealed interface ShardAmendment extends Amendment {
  int shard();

  /** The amendment does nothing once the shard has left this term. */
  long term();

  /** Every replica of the set of this term holds the whole shard. */
  record Whole(int shard, long term) implements ShardAmendment {}

  /** The set awaits a disk, and each seat that is believed to hold the whole shard does. */
  @Since(7)
  record Steady(int shard, long term) implements ShardAmendment {}

  /** The set has waited long enough, or has kept as many undo records as it may. */
  @Since(7)
  record EndGrace(int shard, long term) implements ShardAmendment {}

  /** This replica has lost its copy, or never had all of it. The shard needs a new term. */
  record Lacks(int shard, long term, PeerId replica) implements ShardAmendment {}

  /**
   * This replica holds the shard up, and should lose its duties.
   *
   * @param broken true if it says itself that its disk cannot be written; false if it seems slow
   */
  @JsonTypeName("Bench")
  record Sideline(int shard, long term, PeerId replica, boolean broken) implements ShardAmendment {}

  /** A sidelined member is fit again. The shard and term only keep a late copy from counting. */
  @JsonTypeName("Unbench")
  record Reinstate(int shard, long term, PeerId member) implements ShardAmendment {}

  /** How much room a member's disk has. The shard and term only keep a late copy from counting. */
  record DiskRoom(int shard, long term, PeerId member, Room room) implements ShardAmendment {}

  /** The owner has stopped serving the shard, because of an internal error. */
  record Quarantine(int shard, long term, String error) implements ShardAmendment {}

  /** Why the owner cannot open the shard, or null once it can. See {@link ReplicaSet}. */
  record Waiting(
      int shard, long term, @Nullable String reason, @Since(6) @Nullable List<Long> bestDisks)
      implements ShardAmendment {}

  /** The operator's word: start a term from whatever disks can be reached. */
  record Force(int shard, long term, AuditStamp stamp) implements ShardAmendment {}
}
