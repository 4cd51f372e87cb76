package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Changes how a job's waiting tasks start, and those that it gains later. Null leaves a setting as
 * it is.
 *
 * @param held true keeps them from starting. False lets them, also those that were sent held.
 * @param priority stands in place of their own
 */
public record JobChange(
    String lane, String job, @Nullable Boolean held, @Nullable Integer priority) {}
