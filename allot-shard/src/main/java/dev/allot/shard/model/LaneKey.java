package dev.allot.shard.model;

/** A task's key, which is unique within its lane. */
public record LaneKey(int lane, String key) {}
