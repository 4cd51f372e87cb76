/** The records of tasks, jobs and results that shards store and send. */
package dev.allot.shard.model;
