/** The life of a task from its claim to its outcome, with retries and cancels. */
package dev.allot.shard.claim;
