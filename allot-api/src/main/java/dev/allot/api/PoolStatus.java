package dev.allot.api;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pool as one peer sees it. Loads come from gossip, and may be a moment old. A figure that
 * would need a shard that is out of reach is null, never a part passed off as the whole.
 *
 * @param ready the answering peer is a member and has caught up
 * @param slotsInUse by all lanes, also those that the caller's token does not show
 * @param waitingFor what is stuck and what it waits for, in sentences
 */
public record PoolStatus(
    String peer,
    boolean ready,
    long epoch,
    int peers,
    int slots,
    @Nullable Long slotsInUse,
    List<Lane> lanes,
    List<Shard> shards,
    List<String> waitingFor) {

  /** With no count of the slots in use. */
  public PoolStatus(
      String peer,
      boolean ready,
      long epoch,
      int peers,
      int slots,
      List<Lane> lanes,
      List<Shard> shards,
      List<String> waitingFor) {
    this(peer, ready, epoch, peers, slots, null, lanes, shards, waitingFor);
  }

  public PoolStatus withLanes(List<Lane> shown) {
    return new PoolStatus(peer, ready, epoch, peers, slots, slotsInUse, shown, shards, waitingFor);
  }

  public List<Integer> unreachableShards() {
    return shards.stream().filter(shard -> !shard.serving()).map(Shard::shard).toList();
  }

  /**
   * The load of one leaf. All three figures are null while one of its shards is out of reach.
   *
   * @param running slots in use
   * @param waiting tasks not started
   * @param due slots that the weight tree gives it under the present demand
   */
  public record Lane(
      String lane, @Nullable Long running, @Nullable Long waiting, @Nullable Double due) {

    public static Lane unknown(String lane) {
      return new Lane(lane, null, null, null);
    }

    /** The load of a group, which is unknown if that of any of its leaves is. */
    public static Lane sum(String group, Collection<Lane> leaves) {
      long running = 0;
      long waiting = 0;
      double due = 0;
      for (Lane leaf : leaves) {
        if (leaf.running == null || leaf.waiting == null || leaf.due == null) {
          return unknown(group);
        }
        running += leaf.running;
        waiting += leaf.waiting;
        due += leaf.due;
      }
      return new Lane(group, running, waiting, due);
    }

    public boolean surelyIdle() {
      return running != null && waiting != null && running + waiting == 0;
    }
  }

  /** A shard's replicas, owner first, and whether its owner is heard to serve it. */
  public record Shard(int shard, List<String> replicas, boolean serving) {}
}
