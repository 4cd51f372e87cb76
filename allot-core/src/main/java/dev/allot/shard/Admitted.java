package dev.allot.shard;

import dev.allot.api.Submission;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to one {@link NewTask}.
 *
 * @param task null if it was refused
 */
public record Admitted(
    Submission.Status status, @Nullable TaskRef task, @Nullable String refusal) {}
