package dev.allot.replication;

import dev.allot.replication.state.Position;

/** What replication shows to checkers through {@link dev.allot.env.Trace#observe}. */
public sealed interface ShardFact {
  /** The owner has sealed the earlier terms, and starts its own from this state. */
  record TermStarted(int shard, long term, Position base, boolean forced) implements ShardFact {}

  /** The log is open: the term's first batch, which is empty, is on three disks. */
  record LogOpened(int shard, long term, long index) implements ShardFact {}

  /** The owner is about to acknowledge the batches up to an index. */
  record Committed(int shard, long term, long index) implements ShardFact {}

  /** This disk could not be patched, and starts a full copy. */
  record CopyStarted(int shard, long term, Position discarded) implements ShardFact {}

  /** This disk writes the pages of a patch as one, as half of them would be of no use. */
  record Patched(int shard) implements ShardFact {}

  /** This disk has deleted a copy that no set needs. */
  record CopyDropped(int shard, long term) implements ShardFact {}
}
