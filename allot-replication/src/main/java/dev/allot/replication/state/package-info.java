/** The records that say what a disk holds of a shard. */
package dev.allot.replication.state;
