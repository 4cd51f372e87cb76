/** Gives this peer its duty for each shard in each term, by joining the other packages. */
package dev.allot.replication.host;
