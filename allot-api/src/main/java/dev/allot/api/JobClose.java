package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Says that no more tasks are to come.
 *
 * @param part the part to close. With none, the job is whole as it is, unless it is abandoned.
 * @param abandon whether the sender has lost tasks for good, which fails the job
 */
public record JobClose(String lane, String job, @Nullable String part, @Nullable Boolean abandon) {}
