package dev.allot.api;

import java.util.List;

/**
 * The pool as one peer sees it. Loads come from gossip, and may be a moment old.
 *
 * @param ready the answering peer is a member and has caught up
 * @param waitingFor what is stuck and what it waits for, in sentences
 */
public record PoolStatus(
    String peer,
    boolean ready,
    long epoch,
    int peers,
    int slots,
    List<Lane> lanes,
    List<Shard> shards,
    List<String> waitingFor) {

  /**
   * The load of one leaf.
   *
   * @param running slots in use
   * @param waiting tasks not started
   * @param due slots that the weight tree gives it under the present demand
   */
  public record Lane(String lane, long running, long waiting, double due) {}

  /** A shard's replicas, owner first, and whether its owner serves it. */
  public record Shard(int shard, List<String> replicas, boolean serving) {}
}
