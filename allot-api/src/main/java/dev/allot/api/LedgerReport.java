package dev.allot.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An audit of the ledger, in slot-milliseconds.
 *
 * @param heldMs the sum of the holders' balances, after merging their counters
 * @param unreachableShards shards whose spending and holdings are left out, as they did not answer
 * @param frozenMs what those shards held, by their last reports; null if there are none, or if no
 *     owner remembers a report of each
 * @param writtenOffMs the part of {@code spentMs} that refilled shards may or may not have spent;
 *     null if there is none
 */
public record LedgerReport(
    long mintedMs,
    long spentMs,
    long heldMs,
    Map<String, Lane> lanes,
    List<Holder> holders,
    List<Integer> unreachableShards,
    @Nullable Long frozenMs,
    @Nullable Long writtenOffMs) {
  public LedgerReport(
      long mintedMs,
      long spentMs,
      long heldMs,
      Map<String, Lane> lanes,
      List<Holder> holders,
      List<Integer> unreachableShards) {
    this(mintedMs, spentMs, heldMs, lanes, holders, unreachableShards, null, null);
  }

  public LedgerReport withFrozenMs(@Nullable Long ms) {
    return new LedgerReport(
        mintedMs, spentMs, heldMs, lanes, holders, unreachableShards, ms, writtenOffMs);
  }

  /**
   * What was charged to a lane and the lanes under it.
   *
   * @param partial true if one of their shards did not answer, so that the true figure may be
   *     higher; otherwise null
   */
  public record Lane(long spentMs, @Nullable Boolean partial) {
    public Lane {
      partial = Boolean.TRUE.equals(partial) ? partial : null;
    }

    public Lane(long spentMs) {
      this(spentMs, false);
    }
  }

  /**
   * Allowance in the hands of one peer.
   *
   * @param role {@code owner} for a shard's undelegated and lane balances, {@code worker} for the
   *     escrow of the tasks that the peer runs
   * @param shard the owner's shard; null for a worker
   */
  public record Holder(String peer, String role, @Nullable Integer shard, long heldMs) {}
}
