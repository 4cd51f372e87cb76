package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a peer that fails one queue's tasks from tasks that fail anywhere. A broken peer fails them
 * at once, so it always has free slots, and would draw most of the job.
 */
public final class FailingPeers {
  /** A run of failures counts against a peer if the queue's own rate makes it less likely. */
  private static final double UNLIKELY = 0.01;

  // Avoiding a healthy peer costs little, but blaming it may wake somebody.
  private static final double CHANCE_TO_BLAME = 0.001;
  private static final int SUCCESSES_TO_BLAME = 12;

  /** A peer is tried again after this many results elsewhere, doubled for each further failure. */
  private static final int RESULTS_BEFORE_A_TRY = 25;

  /** With nothing running, and no result for this long, no more evidence will come by waiting. */
  private static final long EVIDENCE_MS = 5_000;

  /** One failure says little, and results may not come for as long as the other tasks run. */
  private static final long SECOND_CHANCE_MS = 30_000;

  private static final long LONGEST_AVOIDED_MS = 600_000;
  private static final int MAX_PEERS = 256;

  private final Map<PeerId, Streak> streaks = new LinkedHashMap<>();
  private final Set<PeerId> chronic = new HashSet<>();
  private final Set<PeerId> avoided = new HashSet<>();
  private long successes;
  private long results;
  private long lastResultAtMs;

  /** Failures that were the tasks' own: the same peer then succeeded, or they had failed before. */
  private long forgiven;

  /**
   * A peer's failures since its last success, and when the latest was, or the latest try.
   *
   * @param hearsay those of them that it had for other shards, beside successes that are unknown
   * @param onTrial whether it has been granted a task since the latest
   */
  private record Streak(int failures, int hearsay, long atResult, long atMs, boolean onTrial) {
    Streak(int failures, int hearsay, long atResult, long atMs) {
      this(failures, hearsay, atResult, atMs, false);
    }

    /** A long task that does not fail is all the evidence that a mended peer can give. */
    long avoidedForMs() {
      int further = onTrial ? 0 : failures - 1;
      return (long)
          Math.min(Math.scalb((double) SECOND_CHANCE_MS, 2 * further), LONGEST_AVOIDED_MS);
    }

    boolean isDueASecondChance(long nowMs) {
      return failures == 1 && nowMs - atMs >= SECOND_CHANCE_MS;
    }

    Streak plus(int more, long result, long nowMs) {
      return new Streak(failures + more, hearsay, result, nowMs, more == 0);
    }
  }

  public void failed(PeerId worker, long nowMs) {
    Streak before = streaks.get(worker);
    if (before != null || streaks.size() < MAX_PEERS) {
      streaks.put(
          worker,
          before == null ? new Streak(1, 0, results, nowMs) : before.plus(1, results, nowMs));
    }
    results++;
    lastResultAtMs = nowMs;
  }

  /** A job's last tasks are often its bad ones, which then fail on one peer after another. */
  public void failedAgain(long nowMs) {
    forgiven++;
    results++;
    lastResultAtMs = nowMs;
  }

  /** The worker has seen the job fail more than once, for this shard or for others. */
  public void warned(PeerId worker, long nowMs) {
    if (streaks.size() < MAX_PEERS
        && streaks.putIfAbsent(worker, new Streak(2, 2, results, nowMs)) == null) {
      results += 2;
      lastResultAtMs = nowMs;
    }
  }

  /** The worker's own record of the job, on all shards, is too bad to be chance. */
  public void failsChronically(PeerId worker) {
    if (chronic.size() < MAX_PEERS) {
      chronic.add(worker);
    }
  }

  /** Notes a grant, so that a peer is tried with one task. Answers whether it is known to fail. */
  public boolean tries(PeerId worker, long nowMs) {
    Streak streak = streaks.get(worker);
    if (streak != null && streak.isDueASecondChance(nowMs)) {
      // It gets only one. If it has failed for other shards too, it gives the task back.
      streaks.put(worker, new Streak(2, 1, results++, nowMs));
      return false;
    }
    return streaks.computeIfPresent(worker, (_, old) -> old.plus(0, results, nowMs)) != null
        || streaks.size() >= MAX_PEERS;
  }

  public void succeeded(PeerId worker, long nowMs) {
    chronic.remove(worker);
    avoided.remove(worker);
    Streak before = streaks.remove(worker);
    forgiven += before == null ? 0 : before.failures();
    successes++;
    results++;
    lastResultAtMs = nowMs;
  }

  public boolean avoids(PeerId worker, int fittingPeers, long running, long nowMs) {
    boolean avoids = isSuspect(worker, fittingPeers, running, nowMs);
    if (avoids) {
      avoided.add(worker);
    } else {
      avoided.remove(worker);
    }
    return avoids;
  }

  /** Whether some peer was avoided when it was last asked about, and may be so still. */
  public boolean avoidsAny(long nowMs) {
    return avoided.stream()
        .map(worker -> requireNonNull(streaks.get(worker)))
        .anyMatch(streak -> nowMs - streak.atMs() < streak.avoidedForMs());
  }

  /** If most peers fail the tasks, none is to blame. */
  private boolean isSuspect(PeerId worker, int fittingPeers, long running, long nowMs) {
    Streak streak = streaks.get(worker);
    return streak != null
        && streaks.size() <= Math.min(fittingPeers / 2, MAX_PEERS - 1)
        && (running > 0 || nowMs - lastResultAtMs < EVIDENCE_MS)
        && results - streak.atResult() < Math.scalb(RESULTS_BEFORE_A_TRY, streak.failures() - 1)
        && nowMs - streak.atMs() < streak.avoidedForMs()
        && unlikely(streak);
  }

  /** The peers whose failures the queue's other results cannot explain, for an operator to see. */
  public List<PeerId> standingOut() {
    if (chronic.isEmpty() || successes < SUCCESSES_TO_BLAME) {
      return List.of();
    }
    return streaks.entrySet().stream()
        .filter(entry -> chronic.contains(entry.getKey()) && beyondChance(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Such a run could have begun at any result, so a long job needs a longer one. */
  private boolean beyondChance(Streak streak) {
    int failures = streak.failures();
    double others = (double) (results - failures);
    double rate = (others - successes) / others;
    return failures > streak.hearsay()
        && results * StrictMath.pow(rate, failures) < CHANCE_TO_BLAME;
  }

  private boolean unlikely(Streak streak) {
    double rate = forgiven / (forgiven + successes + 1.0);
    return StrictMath.pow(rate, streak.failures()) < UNLIKELY;
  }
}
