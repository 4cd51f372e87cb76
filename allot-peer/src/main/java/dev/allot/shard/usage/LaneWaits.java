package dev.allot.shard.usage;

/** One lane's recent start waits on one shard. */
public record LaneWaits(int lane, WaitCounts waits) {}
