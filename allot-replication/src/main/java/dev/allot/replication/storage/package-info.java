/** What one disk keeps of each shard, and the health of that disk. */
package dev.allot.replication.storage;
