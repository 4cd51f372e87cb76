package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * How an attempt ended that did not become its task's result.
 *
 * @param attempt its number, from 1
 * @param exitCode null unless the command ran to an end
 * @param reason why it ended, if not by itself
 */
public record Attempt(
    int attempt,
    @Nullable String host,
    long startedAtMs,
    long endedAtMs,
    @Nullable Integer exitCode,
    @Nullable String reason) {}
