/**
 * The records of the jobs whose home is this shard. A record says whether its job is whole, and how
 * it has ended.
 */
package dev.allot.shard.record;
