package dev.allot.dispatch;

import dev.allot.ledger.Currency;
import dev.allot.scheduler.classic.LanePartLoad;
import java.util.List;

/**
 * One shard's part of a load report.
 *
 * @param freeMs its undelegated units
 * @param floatsMs those that its lanes keep ahead of need
 * @param mintedMs all that it had been minted when it reported
 * @param lanes those with work, or that had some a moment ago
 * @param lanesVersion the version of the tree, and so of the caps, that it follows
 * @param spentMs all that it has ever charged
 */
public record ShardLoad(
    int shard,
    long freeMs,
    long floatsMs,
    long mintedMs,
    Need need,
    List<LanePartLoad> lanes,
    List<PermitWant> permitWants,
    long lanesVersion,
    long spentMs) {

  /** The slots that a shard runs, and those that it may have to start at once. */
  public record Need(long running, long waiting) {}

  /** Permits that the shard lacks under one limit. */
  public record PermitWant(Currency currency, float deadlineMs, long count) {}
}
