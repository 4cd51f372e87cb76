package dev.allot.worker;

/** For checkers: the worker has heard that a claim of an earlier incarnation is its own. */
public record Adopted(int shard, long claim) {}
