package dev.allot.shard.queue;

import dev.allot.api.Since;
import dev.allot.api.Submission;
import dev.allot.lane.Lane;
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
 * @param origin if it was there before, that of the try which stored it
 */
public record Admitted(
    Submission.Status status,
    @Nullable TaskRef task,
    @Nullable String refusal,
    long jobId,
    @Nullable JobTally tally,
    @Since(8) @Nullable Long origin) {
  /** The lane has spread. The shard does not have the key, and will never take it. */
  public static final Admitted MOVED = refused("the key now belongs to another shard");

  public static final Admitted UNRECORDED =
      refused("the shard of its job has just moved; send the task again");

  public static final Admitted NOT_IN_LINE =
      new Admitted(
          Submission.Status.UNKNOWN,
          null,
          "the shard of its line of singletons does not answer; send the task again",
          0,
          null,
          null);

  /** The refusal of a shard that has its part of the lane's waiting tasks. */
  public static String whyFull(Lane lane) {
    return "lane " + lane.path() + " is at its limit of " + lane.maxWaiting() + " waiting tasks";
  }

  public static Admitted refused(String why) {
    return new Admitted(Submission.Status.REFUSED, null, why, 0, null, null);
  }

  public Admitted with(JobTally ofJob) {
    return new Admitted(status, task, refusal, jobId, ofJob, origin);
  }
}
