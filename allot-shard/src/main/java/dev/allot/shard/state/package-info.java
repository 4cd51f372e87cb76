/** All that a shard keeps in memory, how queues enter and leave it, and its journal. */
package dev.allot.shard.state;
