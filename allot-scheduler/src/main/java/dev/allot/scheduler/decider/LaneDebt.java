package dev.allot.scheduler.decider;

import dev.allot.scheduler.Scarcity;
import dev.allot.scheduler.Shares;
import dev.allot.task.Shape;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The slot-time that a lane has had beyond its due, on loans that could not be called. A debtor
 * keeps the least that it was lately due, borrows no more, and repays by what it goes without.
 */
final class LaneDebt {
  /** A debtor leaves room for the return of lanes that it has competed with in this time. */
  private static final long REMEMBERED_MS = 120_000;

  /** Less than this much of its own share is the lane's lag, which it repays in the usual way. */
  private static final double OVERLOOKED_MS = 20_000;

  /** A debt that nobody comes to collect is forgotten in about this time. */
  private static final double FADES_MS = 3_600_000;

  private static final int MOST_SHAPES = 8;

  /** How much of the debt arose while tasks of each shape waited. */
  private final Map<Shape, Double> owedToMs = new LinkedHashMap<>();

  private double owedMs;
  private double ownShare = Double.POSITIVE_INFINITY;
  private long ownShareAtMs;
  private long countedAtMs;

  /** A new decider takes up the debt that the last one gossiped. */
  LaneDebt(double owedMs) {
    this.owedMs = owedMs;
    owedToMs.put(Shape.ANY, owedMs);
  }

  double owedMs() {
    return owedMs;
  }

  /** {@code heldUp} has the shapes of other lanes that wait, if this one's cannot make way. */
  void tick(LaneAccount account, double served, Set<Shape> heldUp, long nowMs) {
    double elapsedMs = countedAtMs == 0 ? 0 : (double) (nowMs - countedAtMs);
    countedAtMs = nowMs;
    double over = served - account.due;
    if (over > 0 && !heldUp.isEmpty()) {
      owedMs += over * elapsedMs;
      heldUp.stream()
          .map(
              shape ->
                  owedToMs.containsKey(shape) || owedToMs.size() < MOST_SHAPES ? shape : Shape.ANY)
          .distinct()
          .forEach(shape -> owedToMs.merge(shape, over * elapsedMs, Double::sum));
    }
    if (owedMs > 0) {
      double left =
          Math.clamp(1 + over * elapsedMs / owedMs, 0, 1) * Math.max(0, 1 - elapsedMs / FADES_MS);
      owedMs *= left;
      owedToMs.replaceAll((_, ms) -> ms * left);
      owedToMs.values().removeIf(ms -> ms < 1);
    }
    if (nowMs - ownShareAtMs > REMEMBERED_MS) {
      ownShare = Double.POSITIVE_INFINITY;
    }
    if (!account.modest && account.due <= ownShare * (1 + Scarcity.PRECISION)) {
      ownShare = account.due;
      ownShareAtMs = nowMs;
    }
  }

  /**
   * Whether the lane must not start a task of this width while it holds so much.
   *
   * @param couldGain whether tasks of a shape could use the room that it would leave
   */
  boolean bars(double held, int width, double due, Predicate<Shape> couldGain) {
    double overlookedMs = OVERLOOKED_MS * Math.max(ownShare, width);
    return owedMs > overlookedMs
        && held >= Math.min(ownShare, due) - Shares.ROUNDING
        && held + width > ownShare
        && owedToMs.entrySet().stream()
                .filter(each -> couldGain.test(each.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum()
            > overlookedMs;
  }
}
