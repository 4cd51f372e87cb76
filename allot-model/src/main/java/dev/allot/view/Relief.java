package dev.allot.view;

import dev.allot.api.Since;

/**
 * The standing of a stable peer that has been slower than the others. It keeps its seats and its
 * vote, but sends clients away and is no worker's home.
 *
 * @param shards how many it may own, which is none until it is tried again
 * @param relapses how often it has lately been slow again after it got duties back
 */
@Since(7)
public record Relief(Cause cause, int shards, int relapses) {
  public enum Cause {
    STALLS,
    DISK,
    ROUND_TRIPS,
    SILENCES;

    /** Continues a sentence that begins with the peer. */
    public String symptom() {
      return switch (this) {
        case STALLS -> "stalls far longer than the other stable peers; check its CPU and its host";
        case DISK -> "syncs far more slowly than the other stable peers; check its disk";
        case ROUND_TRIPS ->
            "has far longer round trips than its neighbours; check its network and CPU";
        case SILENCES -> "fell silent again just after a probation; check its CPU and network";
      };
    }
  }

  /** None in a pool of three, where each commit waits for all, whoever owns the shard. */
  public static int mostOf(int stablePeers) {
    return stablePeers > ReplicaSet.COPIES ? ShardTable.mostSidelined(stablePeers) : 0;
  }

  public Relief withOneMoreShard() {
    return new Relief(cause, shards + 1, relapses);
  }
}
