/** Removes expired results, and the rows of lanes that are gone. */
package dev.allot.shard.cleanup;
