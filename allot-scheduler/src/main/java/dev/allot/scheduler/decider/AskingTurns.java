package dev.allot.scheduler.decider;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the questions for prices that may come from very many of a peer's lanes at once, and lets
 * those ask in turn. They are tiny, or look only for overserved lanes. A price costs its worker a
 * pass over all its tasks.
 */
final class AskingTurns {
  private static final int ROUNDS_IN_TICK = 16;

  private final SequencedSet<Integer> waiting = new LinkedHashSet<>();

  /** Those that have waited, and may ask in this tick. */
  private final Set<Integer> called = new LinkedHashSet<>();

  private int spare = ROUNDS_IN_TICK;

  /** Answers whether the lane may ask now, and puts it in line if not. */
  boolean take(int lane) {
    if (called.remove(lane)) {
      return true;
    }
    if (spare == 0) {
      waiting.add(lane);
      return false;
    }
    spare--;
    return true;
  }

  /** Answers the lanes whose turn has come. */
  Set<Integer> tick() {
    called.clear();
    for (spare = ROUNDS_IN_TICK; spare > 0 && !waiting.isEmpty(); spare--) {
      called.add(waiting.removeFirst());
    }
    return called;
  }
}
