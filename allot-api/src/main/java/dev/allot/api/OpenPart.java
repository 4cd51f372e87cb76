package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Says that a sender has more tasks for a job than one request holds. The job is not whole until
 * the part is closed.
 *
 * @param part a name of the sender's choice
 * @param remaining how many tasks will follow this request, if the sender knows
 * @param last whether this request closes the part, as the pool has answered all its earlier ones
 */
public record OpenPart(
    String lane, String job, String part, @Nullable Long remaining, @Nullable Boolean last) {}
