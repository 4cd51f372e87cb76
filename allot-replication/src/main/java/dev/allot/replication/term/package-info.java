/** What the work of one term needs, and what all of a peer's shards share. */
package dev.allot.replication.term;
