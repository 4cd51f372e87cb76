/**
 * Decides, at each shard owner, which task gets which free slot, and moves slots and allowance to
 * the owners that need them. All of its state is soft: a new owner rebuilds it from gossip.
 */
package dev.allot.dispatch;
