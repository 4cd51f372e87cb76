package dev.allot.scheduler;

import dev.allot.env.PeerId;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps a partition from sending claims, unasked, to peers that only give them back. */
final class Refusals {
  /** A peer that gave a claim back gets no more, unless it asks, for this long. */
  private static final long REFUSAL_MS = 250;

  /**
   * Unasked claims in a tick are cut to a few once most come back, and then grow by this factor.
   */
  private static final int GROWTH = 8;

  private final Map<PeerId, Long> refusedAtMs = new LinkedHashMap<>();
  private long pushLimit = Integer.MAX_VALUE;
  private long pushes;
  private long refusals;

  void pushed() {
    pushes++;
  }

  void refused(PeerId worker, long nowMs) {
    refusals++;
    refusedAtMs.put(worker, nowMs);
  }

  boolean by(PeerId worker) {
    return refusedAtMs.containsKey(worker);
  }

  boolean mayPush() {
    return pushes < pushLimit;
  }

  void tick(long nowMs) {
    refusedAtMs.values().removeIf(atMs -> nowMs - atMs >= REFUSAL_MS);
    boolean mostCameBack = 2 * refusals > pushes && refusals >= Math.min(pushLimit, GROWTH / 2);
    pushLimit =
        mostCameBack
            ? Math.clamp(pushes - refusals, 1, GROWTH)
            : Math.min(Integer.MAX_VALUE, pushLimit * GROWTH);
    pushes = 0;
    refusals = 0;
  }
}
