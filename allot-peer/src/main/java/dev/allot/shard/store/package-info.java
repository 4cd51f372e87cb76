/** A shard's rows, their keys, and the batches and journal that write them. */
package dev.allot.shard.store;
