package dev.allot.shard.queue;

import dev.allot.api.Submission;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.NewTask;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to one {@link NewTask}.
 *
 * @param task null if it was refused
 * @param jobId the one with which the task was first stored
 * @param tally the shard's of its job, after the whole call
 */
public record Admitted(
    Submission.Status status,
    @Nullable TaskRef task,
    @Nullable String refusal,
    long jobId,
    @Nullable JobTally tally) {
  /** The lane has spread. The shard does not have the key, and will never take it. */
  public static final Admitted MOVED = refused("the key now belongs to another shard");

  public static final Admitted UNRECORDED =
      refused("the shard of its job has just moved; send the task again");

  public static Admitted refused(String why) {
    return new Admitted(Submission.Status.REFUSED, null, why, 0, null);
  }

  public Admitted with(JobTally ofJob) {
    return new Admitted(status, task, refusal, jobId, ofJob);
  }
}
