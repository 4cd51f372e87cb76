package dev.allot.shard.record;

import dev.allot.api.ApiError;
import dev.allot.api.OpenPart;
import dev.allot.api.Since;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Subscription;
import dev.allot.view.AuditStamp;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a request is about to store of one job.
 *
 * @param size its {@code job_size}, or 0
 * @param siblings the request's jobs of the same name in other lanes
 * @param awaited the jobs that its tasks wait for, by name
 * @param anyHeld whether some of its tasks are sent held; null if that is not known
 * @param images by name, the digests that were chosen for its tasks' images; null if none
 * @param seals true if a task of the same request follows the job
 */
public record Opening(
    JobRef name,
    List<DeclaredTask> tasks,
    long size,
    List<OpenPart> parts,
    List<JobRef> siblings,
    List<JobRef> awaited,
    @Nullable Rerun rerun,
    @Since(6) @Nullable Boolean anyHeld,
    @Since(6) @Nullable Map<String, String> images,
    @Since(6) @Nullable Integer spareIds,
    @Since(7) @Nullable Boolean seals,
    @Since(7) @Nullable Subscription subscription) {

  /**
   * Says that the tasks repeat another job's.
   *
   * @param own whether the job has the default name, and so must be a rerun of no other
   * @param mends how many tasks this call is to repeat, or 0 if the job is not the own rerun
   * @param byState the same, by how those tasks had ended
   */
  public record Rerun(
      JobRef origin,
      boolean own,
      long mends,
      AuditStamp stamp,
      @Since(6) @Nullable Repeats byState) {}

  /**
   * The home's answer.
   *
   * @param tallies by shard, so that one can tell if it has lost tasks
   * @param mayCloseCycle whether an older job has begun to wait for another
   * @param partsBefore the parts that were open already, and that the request names or closes
   * @param refusal why the job takes no new task; a resend may still get its id
   * @param images those that all the job's tasks must have
   * @param closed true if the refusal is for its seal, so that the request was not entered
   * @param lackedItem the lowest that an earlier request did not store, for which later ones wait
   */
  public record Answer(
      JobRef job,
      long id,
      Map<Integer, JobTally> tallies,
      boolean mayCloseCycle,
      List<String> partsBefore,
      @Nullable ApiError refusal,
      JobControl control,
      @Since(6) @Nullable Map<String, String> images,
      @Since(7) @Nullable Boolean closed,
      @Since(7) @Nullable Long lackedItem) {

    Answer(JobRecord job, boolean mayCloseCycle, List<String> parts, @Nullable ApiError refusal) {
      this(job, mayCloseCycle, parts, refusal, null);
    }

    static Answer ofClosed(JobRecord job, String why) {
      var refusal = new ApiError(ApiError.Code.CONFLICT, "job: '" + job.ref.job() + "' " + why);
      return new Answer(job, false, List.of(), refusal, true);
    }

    private Answer(
        JobRecord job,
        boolean mayCloseCycle,
        List<String> parts,
        @Nullable ApiError refusal,
        @Nullable Boolean closed) {
      this(
          job.ref,
          job.id,
          job.tallies,
          mayCloseCycle,
          parts,
          refusal,
          job.control,
          job.imagesOrNull(),
          closed,
          job.lackedItem());
    }
  }
}
