/**
 * One shard's tasks and ledger, as its owner keeps them on a replicated log.
 *
 * <p>What is bounded by the pool's slots (queue heads, claims, counters) is in memory and in the
 * {@link dev.allot.shard.state.Journal}. What grows with the backlog is in rows, read on demand.
 */
package dev.allot.shard;
