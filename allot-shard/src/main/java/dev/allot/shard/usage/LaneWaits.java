package dev.allot.shard.usage;

import dev.allot.shard.model.WaitCounts;

/** One lane's recent start waits on one shard. */
public record LaneWaits(int lane, WaitCounts waits) {}
