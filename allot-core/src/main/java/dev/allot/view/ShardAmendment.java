package dev.allot.view;

/** What replicas and operators tell the view about shards. */
public sealed interface ShardAmendment extends Amendment {
  /** Every replica of the set of this term holds the whole shard. */
  record Whole(int shard, long term) implements ShardAmendment {}
}
