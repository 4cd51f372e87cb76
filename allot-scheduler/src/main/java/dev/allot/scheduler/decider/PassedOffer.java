package dev.allot.scheduler.decider;

import dev.allot.task.Bid;
import dev.allot.task.Offer;
import java.util.List;

/**
 * An offer on its way to a lane's decider.
 *
 * @param shard the one whose task freed the room, or a negative number
 * @param fresh the bids of the lanes that it has visited, which are newer than any gossip
 */
public record PassedOffer(int lane, int shard, Offer offer, List<LaneBids> fresh) {
  /** All of one lane's bids, and whether it has no use for the offer. */
  public record LaneBids(int lane, List<Bid> bids, boolean declined) {}
}
