package dev.allot.gateway.pool;

import dev.allot.api.Peers;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.rpc.GossipSummary;
import dev.allot.shard.ShardReadings;
import dev.allot.view.View;
import java.util.List;

/**
 * What one peer can tell without asking any other: its view, the shards that it owns, and gossip.
 *
 * @param waitingFor how many things its status lists as stuck
 * @param intakeTasks tasks that wait to be let into its shards, a large one counting for several
 */
public record PeerReadings(
    boolean ready,
    int waitingFor,
    Pool pool,
    List<ShardReadings> shards,
    long intakeTasks,
    GossipSummary hearsay) {

  /** For a peer that is in no pool. */
  public static PeerReadings outside(int waitingFor) {
    return new PeerReadings(false, waitingFor, Pool.UNKNOWN, List.of(), 0, GossipSummary.NONE);
  }

  /** A former member. One that was only stopped is expected back, unlike one that was drained. */
  public record Gone(Peers.Peer peer, boolean stopped) {}

  /**
   * The pool in this peer's view.
   *
   * @param gone empty but at the first shard's owner, so that the series do not multiply
   */
  public record Pool(
      long epoch,
      int peers,
      int suspects,
      int slots,
      int shards,
      long mintedMs,
      List<Lane> leaves,
      List<Gone> gone,
      boolean awaitsResume) {
    /** For a peer that has no view, or only an excerpt. */
    public static final Pool UNKNOWN = new Pool(0, 0, 0, 0, 0, 0, List.of(), List.of(), false);

    public static Pool of(PeerList peers, PeerId self) {
      View view = peers.view();
      if (view.isExcerpt()) {
        return UNKNOWN;
      }
      return new Pool(
          view.epoch(),
          view.members().size(),
          peers.silent(),
          view.slots(),
          view.shards().count(),
          view.poolConfig().mint().mintedMs().stream().mapToLong(Long::longValue).sum(),
          view.poolConfig().lanes().leavesWithin(""),
          view.shards().set(0).owner().equals(self) ? peers.gone() : List.of(),
          view.poolConfig().awaitsResume());
    }
  }
}
