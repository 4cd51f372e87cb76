/**
 * Keeps each shard on three disks. {@link dev.allot.view.plan.ShardPlanner} decides in the view who
 * holds what, and {@link dev.allot.replication.host.ReplicaManager} does one peer's part. See
 * docs/internals/replication.md.
 */
package dev.allot.replication;
