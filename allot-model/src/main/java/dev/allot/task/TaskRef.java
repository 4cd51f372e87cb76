package dev.allot.task;

/** Names a task within its shard: a queue, and a place in it. */
public record TaskRef(long queue, long index) {}
