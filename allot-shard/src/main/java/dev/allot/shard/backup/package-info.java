/** Reads a shard's rows for a backup, and fills an empty shard with them. */
package dev.allot.shard.backup;
