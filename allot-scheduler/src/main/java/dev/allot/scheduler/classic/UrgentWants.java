package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNullElse;

import dev.allot.task.Shape;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wants that other owners have told directly. Their lanes are under their shares and have found no
 * room, and all that came free before gossip told of them would go to lanes with backlogs.
 */
final class UrgentWants {
  /** By then gossip has told the same. */
  static final long KEPT_MS = 600;

  private final Deque<Entry> entries = new ArrayDeque<>();

  private record Entry(Shape shape, Takers.Taker taker, long untilMs) {}

  void add(int shard, LanePartLoad.Want want, long nowMs) {
    forgetOld(nowMs);
    Shape shape = requireNonNullElse(want.shape(), Shape.PLAIN);
    entries.add(new Entry(shape, new Takers.Taker(shard, want), nowMs + KEPT_MS));
  }

  /** The one that has waited longest, among those with a deadline up to the bound. */
  Takers.@Nullable Taker first(Predicate<Shape> which, float upToMs, long nowMs) {
    forgetOld(nowMs);
    for (Entry entry : entries) {
      if (entry.taker.unmet > 0 && entry.taker.deadlineMs <= upToMs && which.test(entry.shape)) {
        return entry.taker;
      }
    }
    return null;
  }

  private void forgetOld(long nowMs) {
    while (!entries.isEmpty() && entries.getFirst().untilMs < nowMs) {
      entries.removeFirst();
    }
  }
}
