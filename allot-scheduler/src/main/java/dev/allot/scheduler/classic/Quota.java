package dev.allot.scheduler.classic;

import dev.allot.scheduler.LaneSettings;
import java.util.List;

/**
 * Keeps a lane to its due where its tasks are long and cannot be squeezed. Credit that is worth a
 * slot for seconds would otherwise buy one for many minutes, at other lanes' cost.
 *
 * <p>Such tasks come whole, so the lane rounds its due up while it is behind, and down while it is
 * ahead. Each of its parts keeps that count of the whole lane.
 */
final class Quota {
  /** The lane is ahead or behind by at most one task for this long. */
  private static final double REMEMBERED_MS = 600_000;

  /** A part keeps the slots that its tasks free, until a sibling has run nothing for this long. */
  private static final long PASSED_OVER_MS = 300_000;

  /** The same for a lane that is due all of its cap, if it is sure to get its slots back. */
  private static final long PASSED_OVER_IN_CAP_MS = 30_000;

  /** Counts of tasks are off by this much, for the time that claims spend in transit. */
  private static final double NEARLY = 0.1;

  private double leadMs;
  private int waitingParts = 1;
  private int partsBefore;
  private boolean makesWay;
  private boolean passedOver;

  void tick(PoolLoad load, int lane, int width, long elapsedMs) {
    double over = load.backlogged(lane) ? load.of(lane).serving - load.due(lane) : 0;
    leadMs = Math.clamp(leadMs + over * elapsedMs, -width * REMEMBERED_MS, width * REMEMBERED_MS);
  }

  /** Finds this part's place among those with tasks waiting. The longest wait goes first. */
  void follow(PoolLoad load, int shard, int lane, LaneSettings rules, long wallMs) {
    List<Integer> shards = rules.shards();
    LanePartLoad own = load.of(shard, lane);
    if (own == null || (own.waitingTasks() == 0 && !load.backlogged(lane))) {
      waitingParts = Math.max(1, shards.size());
      partsBefore = Math.max(0, shards.indexOf(shard));
      makesWay = false;
      passedOver = false;
      return;
    }
    boolean inCap =
        load.due(lane) > rules.cap() - NEARLY
            && load.of(lane).special.isEmpty()
            && !load.othersGrab(lane);
    long overdueSinceMs = wallMs - (inCap ? PASSED_OVER_IN_CAP_MS : PASSED_OVER_MS);
    passedOver = load.of(lane).held > 0 && own.held() == 0 && own.waitsSinceMs() < overdueSinceMs;
    waitingParts = 1;
    partsBefore = 0;
    makesWay = false;
    for (int sibling : shards) {
      LanePartLoad other = sibling == shard ? null : load.of(sibling, lane);
      if (other != null && other.waitingTasks() > 0 && other.demand() > other.held()) {
        long earlierMs = own.waitsSinceMs() - other.waitsSinceMs();
        waitingParts++;
        partsBefore += earlierMs > 0 || (earlierMs == 0 && sibling < shard) ? 1 : 0;
        makesWay |= other.held() == 0 && other.waitsSinceMs() < overdueSinceMs;
      }
    }
  }

  /** Whether its lane is not ahead, and this part has waited longest. */
  boolean firstInLine() {
    return leadMs <= 0 && partsBefore == 0;
  }

  /** Whether its siblings make way for this part. */
  boolean passedOver() {
    return passedOver;
  }

  /**
   * Whether this part may start one more.
   *
   * @param room the lane's due less what it holds, by gossip
   * @param unheard what this part holds beyond what gossip has told
   */
  boolean admits(int width, double room, double unheard) {
    double tasks = room / width;
    double missing = leadMs > 0 ? Math.floor(tasks + NEARLY) : Math.ceil(tasks - NEARLY);
    // Only a part whose task ends can shrink, so each of them must be ready to.
    double own = missing < 0 ? missing : Math.ceil((missing - partsBefore) / waitingParts);
    return (makesWay ? Math.max(0, unheard) : unheard) / width + 1 <= own + NEARLY;
  }
}
