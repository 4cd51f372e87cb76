package dev.allot.gateway.job;

import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.shard.job.After;
import dev.allot.shard.job.JobNotes;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.queue.NewTask;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a request's tasks tell their shards of their jobs, and the order in which they are sent.
 *
 * @param problems by their places, what is wrong with the waits of tasks that are not resends
 * @param stages see {@link RequestJobs#stages}
 */
public record JobPlan(
    Function<JobRef, JobNotes> notes,
    List<After> afters,
    Map<Integer, String> problems,
    List<List<Integer>> stages) {
  public static final JobPlan NONE =
      new JobPlan(_ -> JobNotes.NONE, List.of(), Map.of(), List.of());

  /** A job's size is not stored with each task, where it would be wrong for a rerun. */
  public NewTask taskFor(
      int place, Lane lane, long origin, TaskRequest task, @Nullable String laneProblem) {
    boolean sized =
        task.jobSize() != null
            || task.jobLanes() != null
            || task.jobLastKey() != null
            || task.jobLater() != null;
    return new NewTask(
        lane.id(),
        origin,
        sized
            ? task.toBuilder().jobSize(null).jobLanes(null).jobLastKey(null).jobLater(null).build()
            : task,
        task.job() == null ? JobNotes.NONE : notes.apply(JobRef.of(lane, task.job())),
        afters.get(place),
        laneProblem != null ? laneProblem : problems.get(place));
  }
}
