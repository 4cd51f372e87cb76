package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * The one recorded result of a task.
 *
 * @param exitCode null if the task was cancelled or lost
 * @param output the tail of what it printed
 * @param peer the incarnation that ran it; null if it was cancelled while waiting
 * @param chargedMs slot-milliseconds charged for the task, its failed attempts included
 * @param reason why it ended, if not by itself: a time limit, say
 */
public record Result(
    @Nullable Integer exitCode,
    String output,
    @Nullable String peer,
    int attempt,
    @Nullable Long startedAtMs,
    long finishedAtMs,
    long chargedMs,
    @Nullable String reason) {}
