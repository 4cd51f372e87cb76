/** The tasks that wait: how they are taken in, and the queues that hold them. */
package dev.allot.shard.queue;
