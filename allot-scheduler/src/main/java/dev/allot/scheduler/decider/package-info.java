/**
 * The one place where each lane's share is decided: its lag, its bids, and its shards' budgets.
 * {@code docs/internals/deciders.md} explains it.
 */
@NullMarked
package dev.allot.scheduler.decider;

import org.jspecify.annotations.NullMarked;
