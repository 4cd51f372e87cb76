/**
 * Decides which peers keep each shard in the next view. {@link dev.allot.view.plan.ShardPlanner} is
 * the way in.
 */
package dev.allot.view.plan;
