package dev.allot.dispatch;

import dev.allot.ledger.Currency;
import java.util.List;

/**
 * One shard's part of a load report.
 *
 * @param freeMs its undelegated units
 * @param mintedMs all that it had been minted when it reported
 * @param lanesVersion the version of the tree, and so of the caps, that it follows
 * @param spentMs all that it has ever charged
 */
public record ShardLoad(
    int shard,
    long freeMs,
    long mintedMs,
    Need need,
    List<PermitWant> permitWants,
    long lanesVersion,
    long spentMs) {

  /** The slots that a shard runs, and those that it may have to start at once. */
  public record Need(long running, long waiting) {}

  /** Permits that the shard lacks under one limit; {@code overdrawn} if its running tasks do. */
  public record PermitWant(Currency currency, boolean overdrawn, long count) {}
}
