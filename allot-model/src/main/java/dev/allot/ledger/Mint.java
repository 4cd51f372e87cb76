package dev.allot.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** All that agreed decrees have minted for each shard. Nothing else makes a unit. */
public record Mint(long round, List<Long> mintedMs) {
  /** A round pays for all the pool's slots for this long. */
  private static final long ROUND_MS = 60_000;

  /** A small pool mints as if it had this many slots, so that each shard can pay deposits. */
  private static final int MIN_SLOTS = 256;

  /** Rounds are minted while fewer than this many are undelegated, so a late one idles nobody. */
  public static final int ROUNDS_AHEAD = 2;

  public static Mint founding(int shards, int slots) {
    return new Mint(0, Collections.nCopies(shards, (ROUNDS_AHEAD + 1) * roundMs(slots) / shards));
  }

  public static long roundMs(int slots) {
    return ROUND_MS * Math.max(slots, MIN_SLOTS);
  }

  /** Slices one round among the shards in proportion to their needs. */
  public Mint nextRound(List<Long> needs, int slots) {
    double allNeeds = needs.stream().mapToDouble(need -> need).sum();
    List<Long> next = new ArrayList<>();
    for (int shard = 0; shard < mintedMs.size(); shard++) {
      double fraction = allNeeds > 0 ? needs.get(shard) / allNeeds : 0;
      next.add(mintedMs.get(shard) + (long) (fraction * roundMs(slots)));
    }
    return new Mint(round + 1, List.copyOf(next));
  }

  public Counter counter(int shard) {
    return new Counter(Account.MINT, Account.root(shard), mintedMs.get(shard));
  }

  /** It counts as a round, or one that was worked out before it would take it back. */
  public Mint plus(Map<Integer, Long> moreMs) {
    List<Long> next = new ArrayList<>(mintedMs);
    moreMs.forEach((shard, units) -> next.set(shard, next.get(shard) + units));
    return new Mint(round + 1, List.copyOf(next));
  }
}
