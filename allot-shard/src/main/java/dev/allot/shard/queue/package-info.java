/** A lane's queues on one shard, as far as they are in memory. */
package dev.allot.shard.queue;
