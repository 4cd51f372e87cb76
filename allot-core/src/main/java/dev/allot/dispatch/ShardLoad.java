package dev.allot.dispatch;

import dev.allot.fair.Standing;
import dev.allot.ledger.Currency;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a load report.
 *
 * @param freeMs its undelegated units
 * @param mintedMs all that it had been minted when it reported
 * @param neededSlots the slots that it runs or is about to
 * @param claimedSlots the mean that its claims have held lately
 * @param transitSlots of those, the mean that congestion kept on their way to or from a worker
 * @param lanesVersion the version of the tree, and so of the caps, that it follows
 * @param lanes those with work, or that had some a moment ago
 * @param servedSlots the mean that have really run lately; release 0.2.0 does not say
 * @param spentMs all that it has ever charged; nor this
 */
public record ShardLoad(
    int shard,
    long freeMs,
    long mintedMs,
    long neededSlots,
    double claimedSlots,
    double transitSlots,
    List<LaneLoad> lanes,
    List<PermitWant> permitWants,
    long lanesVersion,
    @Nullable Double servedSlots,
    @Nullable Long spentMs) {

  /**
   * One holder's slots, its cumulative service, and its reckoning of the whole lane's lag.
   *
   * @param meanRunMs of its recent tasks; 0 if not known
   * @param heldUp whether congestion slows it, and no cap, pause or scarce peer could be the cause
   */
  public record LaneLoad(
      int lane,
      long running,
      long waiting,
      long serviceMs,
      long lagMs,
      boolean starved,
      long waitingTasks,
      long meanRunMs,
      boolean heldUp) {}

  /** Permits that the shard lacks under one cap. */
  public record PermitWant(Currency currency, Standing standing, long count) {}
}
