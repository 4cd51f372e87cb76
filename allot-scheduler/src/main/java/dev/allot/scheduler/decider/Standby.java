package dev.allot.scheduler.decider;

import dev.allot.scheduler.Ring;
import dev.allot.task.Shape;
import dev.allot.view.Member;

/**
 * How many tasks of one shape a lane should keep peers for, going by those that it has sent. A peer
 * whose devices go back to long tasks takes minutes to clear again. Its slots are lent meanwhile.
 */
final class Standby {
  /** On average, at most this part of the peers that the tasks fit stands by. */
  private static final double MOST_SPARE = 1.0 / 1_000;

  /**
   * With fewer peers than its mean, a lane's queue must grow. So it may idle this part to round up.
   */
  private static final double MOST_ROUNDING = 1.0 / 16;

  private static final double REMEMBERED_MS = 600_000;

  /** Room that is found sooner is not worth keeping. */
  private static final long HARD_TO_FIND_MS = 500;

  private static final long GIVEN_UP_MS = 120_000;

  /** The tasks that use its slots meanwhile need the rest. */
  private static final double MOST_MEMORY = 0.9;

  private double workMs;
  private double watchedMs;

  /** The mean number that would run, if none had to wait. */
  private double load;

  private long unfinished;

  /** The time from its first task to its latest, and since then. */
  private long sendingMs;

  private long silentMs;
  private boolean worthKeeping;

  void tick(ShapeQueue queue, Ring ring, long elapsedMs, long nowMs) {
    double kept = Math.max(0, 1 - elapsedMs / REMEMBERED_MS);
    workMs = workMs * kept + (double) queue.claimed / queue.width() * elapsedMs;
    watchedMs = watchedMs * kept + elapsedMs;
    load = (workMs + (double) queue.tasks * queue.usualMs) / Math.max(1, watchedMs);
    long before = unfinished;
    unfinished = queue.tasks + queue.claimed / queue.width();
    silentMs += elapsedMs;
    if (unfinished > before) {
      sendingMs += silentMs;
      silentMs = 0;
    }
    worthKeeping =
        worthKeeping
            || (queue.search.blockedForMs(nowMs) >= HARD_TO_FIND_MS
                && queue.wide()
                && !queue.shape.isGang()
                && queue.shape.holdsDevices()
                && suitsAll(queue.shape, ring));
  }

  /** The queue's own fit may still name places in the ring of the view before. */
  private static boolean suitsAll(Shape shape, Ring ring) {
    Ring.Fit fit = ring.fit(shape);
    return fit.peers() > 0 && fit.places().stream().allMatch(place -> suits(shape, ring.at(place)));
  }

  /** To keep the peer must waste little more than one task's devices. */
  private static boolean suits(Shape shape, Member peer) {
    return shape.takesMostOf(peer)
        && shape.limitMb(peer.memoryMb(), peer.slots()) <= MOST_MEMORY * peer.memoryMb();
  }

  /** Tasks that come at random vary in number by the square root of their mean. */
  long tasks(int peers) {
    // A batch that came all at once foretells no more.
    boolean sends = silentMs < Math.min(GIVEN_UP_MS, sendingMs);
    double rounding = Math.min(0.5, MOST_ROUNDING * peers);
    double spare = Math.clamp(MOST_SPARE * peers, rounding, Math.sqrt(load) + 0.5);
    return worthKeeping && sends ? (long) (load + spare) : 0;
  }
}
