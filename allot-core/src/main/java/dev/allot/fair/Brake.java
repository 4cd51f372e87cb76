package dev.allot.fair;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Bounds a lane's lead while the peers are the limit. Slots are then plentiful, so the order in
 * which they are given out decides nothing; only starting less leaves the peers' time to others.
 */
public final class Brake {

  /** Lags closer than this are level. */
  private static final double LEVEL_MS = 250;

  /**
   * A level lane's claims grow by no more than this between reports. A small lane could otherwise
   * take thousands of idle slots at once, which is more debt than its lag can hold.
   */
  private static final double GROWTH = 2;

  /** A lane with this lead may claim just its share of the slots. */
  private static final double LEAD_AT_SHARE_MS = 750;

  /** Each further lead of this much divides its claims by e. News of lags must be much quicker. */
  private static final double E_FOLD_MS = 1_500;

  /**
   * Long tasks take little of the peers' time, so holding them would idle slots and help nobody.
   * Nor can a team stop the pool by sending tasks that end at once.
   */
  private static final double MAX_TIMES_LONGER = 10;

  /**
   * The limit is at least this much of the usual service, so a passing lag cannot stall the pool.
   */
  private static final double LEAST_OF_USUAL = 0.5;

  private final List<Laggard> laggards = new ArrayList<>();
  private final double leastLimit;

  private record Laggard(double behindMs, double meanRunMs) {}

  /** Takes the part of the pool's slots that has really run of late. */
  public Brake(double usualPart) {
    leastLimit = LEAST_OF_USUAL * usualPart;
  }

  /**
   * Notes a lane that wants more than its share, and is slowed by congestion.
   *
   * @param behindMs its lag, for each slot of its share
   */
  public void waitFor(double behindMs, double meanRunMs) {
    laggards.add(new Laggard(behindMs, meanRunMs));
  }

  /**
   * The most that a lane should claim, as a multiple of its share.
   *
   * @param claimed what it last had claimed, in the same measure
   */
  public double limit(double behindMs, double meanRunMs, double claimed) {
    OptionalDouble furthestBehindMs =
        laggards.stream()
            .filter(laggard -> meanRunMs <= MAX_TIMES_LONGER * laggard.meanRunMs())
            .mapToDouble(Laggard::behindMs)
            .max();
    if (furthestBehindMs.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    double leadMs = Math.max(0, furthestBehindMs.getAsDouble() - behindMs);
    double least = leadMs <= LEVEL_MS ? GROWTH * claimed : leastLimit;
    return Math.max(least, StrictMath.exp((LEAD_AT_SHARE_MS - leadMs) / E_FOLD_MS));
  }
}
