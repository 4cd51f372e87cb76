package dev.allot.dispatch;

/** A shard that no longer reports, and what it had spent when it last did. */
public record SilentShard(int shard, long spentMs) {}
