/** The keys of a shard's rows, and the batches that write them. */
package dev.allot.shard.store;
