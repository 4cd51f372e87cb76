package dev.allot.shard.claim;

import dev.allot.env.PeerId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a peer that fails one queue's tasks from tasks that fail anywhere. A broken peer fails them
 * at once, so it always has free slots, and would draw most of the job.
 */
public final class FailingPeers {
  /** A run of failures counts against a peer if the queue's own rate makes it less likely. */
  private static final double UNLIKELY = 0.01;

  /** A peer is tried again after this many results elsewhere, doubled for each further failure. */
  private static final int RESULTS_BEFORE_A_TRY = 25;

  /** With nothing running, and no result for this long, no more evidence will come by waiting. */
  private static final long EVIDENCE_MS = 5_000;

  private static final long LONGEST_AVOIDED_MS = 600_000;
  private static final int MAX_PEERS = 256;

  private final Map<PeerId, Streak> streaks = new LinkedHashMap<>();
  private long successes;
  private long results;
  private long lastResultAtMs;

  /** Failures after which the same peer succeeded, and which so were the tasks' own. */
  private long forgiven;

  /** A peer's failures since its last success, and when the latest was, or the latest try. */
  private record Streak(int failures, long atResult, long atMs) {}

  public void failed(PeerId worker, long nowMs) {
    Streak before = streaks.get(worker);
    if (before != null || streaks.size() < MAX_PEERS) {
      streaks.put(worker, new Streak(before == null ? 1 : before.failures() + 1, results, nowMs));
    }
    results++;
    lastResultAtMs = nowMs;
  }

  /** The worker has seen the job fail more than once, for this shard or for others. */
  public void warned(PeerId worker, long nowMs) {
    if (!streaks.containsKey(worker)) {
      failed(worker, nowMs);
      failed(worker, nowMs);
    }
  }

  /** Notes a grant, so that a peer is tried with one task. Answers whether it is known to fail. */
  boolean tries(PeerId worker, long nowMs) {
    return streaks.computeIfPresent(worker, (_, old) -> new Streak(old.failures(), results, nowMs))
            != null
        || streaks.size() >= MAX_PEERS;
  }

  public void succeeded(PeerId worker, long nowMs) {
    Streak before = streaks.remove(worker);
    forgiven += before == null ? 0 : before.failures();
    successes++;
    results++;
    lastResultAtMs = nowMs;
  }

  /** If most peers fail the tasks, none is to blame. */
  public boolean avoids(PeerId worker, int fittingPeers, long running, long nowMs) {
    Streak streak = streaks.get(worker);
    return streak != null
        && streaks.size() <= Math.min(fittingPeers / 2, MAX_PEERS - 1)
        && (running > 0 || nowMs - lastResultAtMs < EVIDENCE_MS)
        && results - streak.atResult() < Math.scalb(RESULTS_BEFORE_A_TRY, streak.failures() - 1)
        && nowMs - streak.atMs() < LONGEST_AVOIDED_MS
        && unlikely(streak);
  }

  /** Up to {@code most} peers that have failed again and again, while others succeed. */
  public List<PeerId> standingOut(int most) {
    if (most <= 0 || streaks.isEmpty() || successes < 3L * streaks.size()) {
      return List.of();
    }
    return streaks.entrySet().stream()
        .filter(entry -> entry.getValue().failures() > 1 && unlikely(entry.getValue()))
        .map(Map.Entry::getKey)
        .limit(most)
        .toList();
  }

  private boolean unlikely(Streak streak) {
    double rate = forgiven / (forgiven + successes + 1.0);
    return StrictMath.pow(rate, streak.failures()) < UNLIKELY;
  }
}
