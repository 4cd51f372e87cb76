package dev.allot.worker;

/** A fact for checkers: from now on, this run waits rather than hold more. */
public record MemoryCeiling(String taskId, int attempt, long ceilingMb) {}
