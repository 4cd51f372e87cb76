package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.JOB_LIMIT;
import static dev.allot.sim.check.Promise.JOB_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.spec.TaskSpec;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds jobs to their order, limits and states. It must watch the world after the runs' check. */
public final class JobCheck implements Observer {
  private final TaskCheck tasks;
  private final RunCheck runs;
  private final ListMultimap<String, TaskStory> byJob = LinkedListMultimap.create();

  private final Map<Long, String> namesById = new HashMap<>();
  private final Map<String, Long> idsByName = new HashMap<>();
  private final Set<String> saidToSucceed = new HashSet<>();
  private final Set<String> ended = new HashSet<>();
  private final Map<String, Job> unended = new TreeMap<>();

  public JobCheck(TaskCheck tasks, RunCheck runs) {
    this.tasks = tasks;
    this.runs = runs;
  }

  /** Takes all the tasks of a job before any is sent. No other job has its name. */
  public void planned(List<TaskStory> job) {
    job.forEach(story -> byJob.put(requireNonNull(story.request().job()), story));
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    for (TaskStory earlier : awaitedBy(request)) {
      JOB_ORDER.require(
          earlier.runs.stream().anyMatch(run -> run.endMicros >= 0),
          "%s starts before %s has ended",
          taskId,
          earlier);
    }
    for (TaskStory earlier :
        Iterables.concat(tasksOf(request.afterAny()), tasksOf(request.afterFailure()))) {
      JOB_ORDER.require(
          mayEndUnrun(earlier) || earlier.runs.stream().anyMatch(run -> run.endMicros >= 0),
          "%s starts before %s has ended",
          taskId,
          earlier);
    }
    checkLimit(request);
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    TaskStory.Run run = runs.open(taskId, attempt);
    if (run.adopted) {
      checkLimit(run.story.request());
    }
  }

  private void checkLimit(TaskRequest request) {
    if (request.maxRunning() != null) {
      // What a removed peer still runs is beyond the pool's reach, and does not count.
      List<TaskStory.Run> open =
          byJob.get(requireNonNull(request.job())).stream()
              .flatMap(story -> story.runs.stream())
              .filter(run -> run.endMicros < 0 && !runs.gone(run.peer))
              .toList();
      JOB_LIMIT.require(
          open.size() <= request.maxRunning(),
          "job %s has a limit of %d, and runs %s",
          request.job(),
          request.maxRunning(),
          open);
    }
  }

  /** {@code allSeen} says whether every task's result had been seen when the job was asked for. */
  public void listed(Job job, boolean allSeen) {
    List<TaskStory> planned = byJob.get(job.job());
    JOB_ORDER.require(job.state() != Job.State.UNKNOWN, "nothing was lost, but %s", job);
    JOB_ORDER.require(
        namesById.computeIfAbsent(job.id(), _ -> job.job()).equals(job.job())
            && (job.total() == 0
                || idsByName.computeIfAbsent(job.job(), _ -> job.id()) == job.id()),
        "a job and its id must go together: %s",
        job);
    if (job.state() == Job.State.SUCCEEDED) {
      JOB_ORDER.require(
          job.succeeded() + job.skipped() == planned.size(),
          "%s has %d tasks",
          job,
          planned.size());
      saidToSucceed.add(job.job());
    }
    if (!ended.contains(job.job())) {
      unended.put(job.job(), job);
    }
    if (allSeen && job.state().ended()) {
      boolean succeeded = planned.stream().allMatch(JobCheck::isNoFailure);
      JOB_ORDER.require(
          !succeeded
              || job.state() == Job.State.SUCCEEDED
              || tasks.cancelWasAsked(planned.getFirst()),
          "every task of %s has succeeded",
          job);
      ended.add(job.job());
      unended.remove(job.job());
    }
  }

  /** As they were last read. */
  public List<Job> unended() {
    return List.copyOf(unended.values());
  }

  public boolean seenToEnd(String job) {
    return ended.contains(job);
  }

  /** Once all have their results: a task ran if, and only if, all before it succeeded. */
  public void checkAtRest() {
    for (TaskStory story : byJob.values()) {
      if (story.shutOut()) {
        JOB_ORDER.require(
            !saidToSucceed.contains(story.request().job()), "its job succeeded without %s", story);
        continue;
      }
      boolean due =
          !lacksItsItem(story.request())
              && awaitedBy(story.request()).stream()
                  .allMatch(each -> ended(each, Task.State.SUCCEEDED));
      JOB_ORDER.require(
          isNoFailure(story) || !saidToSucceed.contains(story.request().job()),
          "%s is of a job that read as succeeded",
          story);
      checkHandler(story);
      JOB_ORDER.require(due || story.runs.isEmpty(), "%s ran after a job that failed", story);
      JOB_ORDER.require(
          !due
              || !ended(story, Task.State.CANCELLED)
              || isNoFailure(story)
              || tasks.cancelWasAsked(story)
              || followsJobCutShort(story),
          "%s was cancelled, though all before it succeeded",
          story);
    }
  }

  /** A handler runs only after a failure, and nothing else is skipped. */
  private void checkHandler(TaskStory story) {
    List<TaskStory> watched = tasksOf(story.request().afterFailure());
    boolean allSucceeded = watched.stream().allMatch(each -> ended(each, Task.State.SUCCEEDED));
    JOB_ORDER.require(
        !requireNonNull(story.outcome).wasSkipped() || (!watched.isEmpty() && allSucceeded),
        "%s was skipped, though it was needed",
        story);
    JOB_ORDER.require(
        story.runs.isEmpty()
            || watched.isEmpty()
            || !allSucceeded
            || tasks.cancelWasAsked(watched.getFirst()),
        "%s ran, though nothing failed",
        story);
  }

  private boolean mayEndUnrun(TaskStory story) {
    return tasks.cancelWasAsked(story) || !story.request().awaitedJobs().isEmpty();
  }

  private static boolean isNoFailure(TaskStory story) {
    return ended(story, Task.State.SUCCEEDED)
        || (!story.shutOut() && requireNonNull(story.outcome).wasSkipped());
  }

  /** A job that is cancelled while it is being sent ends the wait. */
  private boolean followsJobCutShort(TaskStory story) {
    String reason = String.valueOf(requireNonNull(requireNonNull(story.outcome).result()).reason());
    boolean cutShort = reason.endsWith("was cancelled before all its tasks were sent");
    return (cutShort || reason.endsWith("does not exist, or has expired"))
        && awaitedBy(story.request()).stream()
            .anyMatch(
                each ->
                    (tasks.followsJobCutShort(story, each)
                            || (cutShort
                                && tasks.cutShortForGood(each)
                                && !saidToSucceed.contains(each.request().job())))
                        && reason.contains("job " + each.request().job() + " "));
  }

  private static boolean ended(TaskStory story, Task.State state) {
    return !story.shutOut() && requireNonNull(story.outcome).state() == state;
  }

  private List<TaskStory> awaitedBy(TaskRequest request) {
    if (request.afterEach() == null) {
      return tasksOf(request.after());
    }
    List<TaskStory> items = byJob.get(request.afterEach());
    int item = Math.toIntExact(requireNonNull(TaskSpec.of(request).item()));
    return item < items.size() ? List.of(items.get(item)) : List.of();
  }

  private boolean lacksItsItem(TaskRequest request) {
    return request.afterEach() != null && awaitedBy(request).isEmpty();
  }

  private List<TaskStory> tasksOf(@Nullable List<String> jobs) {
    return jobs == null
        ? List.of()
        : jobs.stream().flatMap(job -> byJob.get(job).stream()).toList();
  }
}
