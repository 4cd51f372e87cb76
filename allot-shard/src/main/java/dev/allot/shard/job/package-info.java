/** A shard's part of jobs: their counts, their order, and their limits on running tasks. */
package dev.allot.shard.job;
