package dev.allot.membership.detector;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;

/**
 * How short of CPU the pool is, as a proposer sees it: by how many applicants and suspects have
 * lately said that they are starved, or answered nothing but a probe. Every view costs every peer
 * some work, and so on full processors each false suspicion brings on the next, unless the proposer
 * slows down.
 */
public final class Crowding {
  private static final int PEERS_PER_LEVEL = 4;
  private static final int MAX_LEVEL = 7;
  private static final long MEMORY_MS = 20_000;

  private final Expiring<PeerId, PeerId> starved;

  public Crowding(Self self) {
    starved = new Expiring<>(self, PEERS_PER_LEVEL * MAX_LEVEL);
  }

  public void hear(PeerId peer, boolean isStarved) {
    if (isStarved) {
      starved.put(peer, peer, MEMORY_MS);
    }
  }

  /** Zero in a pool with CPU to spare, and at most 7. */
  public int level() {
    return starved.values().size() / PEERS_PER_LEVEL;
  }
}
