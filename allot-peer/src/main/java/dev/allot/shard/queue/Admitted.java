package dev.allot.shard.queue;

import dev.allot.api.Submission;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to one {@link NewTask}.
 *
 * @param task null if it was refused
 */
public record Admitted(Submission.Status status, @Nullable TaskRef task, @Nullable String refusal) {
  /** The lane has spread. The shard does not have the key, and will never take it. */
  public static final Admitted MOVED =
      new Admitted(Submission.Status.REFUSED, null, "the key now belongs to another shard");
}
