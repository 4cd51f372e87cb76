package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.DURABILITY;
import static dev.allot.sim.check.Promise.ONE_RESULT;
import static dev.allot.sim.check.Promise.PROGRESS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import dev.allot.api.ApiError;
import dev.allot.api.Result;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds every answer that a client gets to the answers before it, the runs and the disks. */
public final class TaskCheck {
  /** Its results are also read by themselves, for which shards pass over other blocks. */
  public static final String FOLLOWED_JOB = "job1";

  private static final int COPIES = 3;

  private final Copies copies;
  private final ViewCheck views;
  private final CommitCheck commits;
  private final Map<String, TaskStory> byKey = new LinkedHashMap<>();
  private final Table<TaskStory, String, TaskStory> namesakes = HashBasedTable.create();

  private final Set<JobName> cancelledJobs = new HashSet<>();
  private final Set<JobName> closedJobs = new HashSet<>();
  private final Set<JobName> jobsCutShort = new HashSet<>();
  private final SetMultimap<TaskStory, String> jobsShortWhenSent = HashMultimap.create();
  private final Set<String> jobsWithOpenParts = new HashSet<>();
  private int names;

  private record JobName(String lane, @Nullable String job) {}

  /**
   * One request, with what was known as it left.
   *
   * @param existing those of its tasks that a peer had acknowledged or started
   */
  public record Send(List<TaskStory> batch, long epoch, List<TaskStory> existing) {}

  public TaskCheck(Copies copies, ViewCheck views, CommitCheck commits) {
    this.commits = commits;
    this.copies = copies;
    this.views = views;
  }

  /**
   * Gives the task a key if it has none, and opens its story. Its lane's time limit must never
   * change.
   */
  public TaskStory create(TaskRequest request, long laneLimitMs) {
    int number = names++;
    return open(
        Copies.marked(request.toBuilder(), number)
            .key(requireNonNullElse(request.key(), nameOf(number)))
            .build(),
        laneLimitMs);
  }

  /** Marks a task that is to be sent with no key. Its story opens once a peer has made one up. */
  public TaskRequest keyless(TaskRequest.Builder request) {
    int number = names++;
    return Copies.marked(request, number).job(nameOf(number)).build();
  }

  private static String nameOf(int number) {
    return String.format(Locale.ROOT, "kkey%06d", number);
  }

  public TaskStory open(TaskRequest keyed, long laneLimitMs) {
    TaskStory story = new TaskStory(keyed, requireNonNullElse(keyed.timeLimitMs(), laneLimitMs));
    ONE_RESULT.require(
        byKey.put(story.key(), story) == null, "two tasks have the key of %s", story);
    return story;
  }

  public Send sent(List<TaskStory> batch) {
    for (TaskStory story : batch) {
      story.sendsNotRefused++;
      story.laneIsGone = false;
      if (!story.seenToExist()) {
        story.request().awaitedJobs().stream()
            .filter(this::mayLackTasks)
            .forEach(job -> jobsShortWhenSent.put(story, job));
      }
    }
    return new Send(
        batch, views.latest().epoch(), batch.stream().filter(TaskStory::seenToExist).toList());
  }

  public void cancelAsked(TaskStory story) {
    story.cancelAsked = true;
  }

  /** The request may arrive late, and so also cancel tasks that are sent after it. */
  public void cancelAsked(String lane, String job) {
    JobName name = new JobName(lane, job);
    cancelledJobs.add(name);
    if (mayLackTasks(job)) {
      jobsCutShort.add(name);
    }
  }

  /** A cancel that names a revision, and so may keep later tasks out, but not cancel them. */
  public void closeAsked(String lane, String job) {
    closedJobs.add(new JobName(lane, job));
  }

  public void partOpened(String job) {
    jobsWithOpenParts.add(job);
  }

  /** The pool has confirmed it. */
  public void partClosed(String job) {
    jobsWithOpenParts.remove(job);
  }

  public boolean partIsOpen(String job) {
    return jobsWithOpenParts.contains(job);
  }

  private boolean mayLackTasks(String job) {
    return partIsOpen(job)
        || stories().anyMatch(story -> job.equals(story.request().job()) && !story.seenToExist());
  }

  public void answered(TaskStory story, Submission answer) {
    switch (answer.status()) {
      case ACCEPTED -> {
        TaskStory stored = acknowledged(story, requireNonNull(answer.id()));
        ONE_RESULT.require(!stored.toldAccepted, "%s was accepted twice", stored);
        stored.toldAccepted = true;
      }
      case DUPLICATE -> acknowledged(story, requireNonNull(answer.id()));
      case REFUSED -> {
        refused(story);
        if (requireNonNull(answer.error()).code() == ApiError.Code.CONFLICT) {
          shutOut(story, answer.error());
        }
      }
      case CONFLICT -> throw ONE_RESULT.broken("%s conflicts with itself", story);
      case UNKNOWN -> {}
    }
  }

  private void refused(TaskStory story) {
    story.sendsNotRefused--;
    DURABILITY.require(
        story.mayBeStored() || story.id == null, "%s was refused, but stored", story);
  }

  /** No sender here adds to a job beyond what it has declared, so only a cancel can close one. */
  private void shutOut(TaskStory story, ApiError error) {
    PROGRESS.require(
        cancelledJobs.contains(jobOf(story)) || closedJobs.contains(jobOf(story)),
        "%s got %s, though nobody cancelled",
        story,
        error);
    story.shutOut = true;
  }

  /** A request was invalid for having a job in several lanes. */
  public void spansLanes(Send send) {
    send.batch().forEach(this::refused);
  }

  /** A request was invalid for want of a lane. */
  public void invalid(Send send, ApiError error) {
    PROGRESS.require(
        send.batch().stream()
            .anyMatch(story -> views.closedSince(story.request().lane(), send.epoch())),
        "a request for open lanes got %s",
        error);
    send.batch().forEach(this::refused);
    if (send.batch().size() == 1) {
      denied(send.batch().getFirst(), send);
    }
  }

  /** The answer tells the task's sender that no send up to this one has stored it. */
  private void denied(TaskStory story, Send send) {
    DURABILITY.require(
        !send.existing().contains(story) || ownLaneWas(story, ViewCheck.Leaf::passedOn),
        "%s is stored, but its resend was invalid",
        story);
    story.deniedSinceEpoch = Math.max(story.deniedSinceEpoch, send.epoch());
    story.laneIsGone = true;
    if (story.seenToExist()) {
      checkNotDenied(story);
    }
  }

  /** A late copy of an earlier send may get in, but only once the name has a lane again. */
  private void checkNotDenied(TaskStory story) {
    DURABILITY.require(
        story.deniedSinceEpoch == TaskStory.NEVER_DENIED
            || ownLaneWas(story, ViewCheck.Leaf::passedOn)
            || views.reopenedSince(story.request().lane(), story.deniedSinceEpoch),
        "%s is stored, though its sender was told that its lane is gone",
        story);
  }

  private TaskStory acknowledged(TaskStory story, String id) {
    TaskStory stored = exists(story, id);
    story.acknowledged = true;
    return stored;
  }

  /** A peer has shown that the task exists, by an answer or by starting it. */
  TaskStory exists(@Nullable String key, String id) {
    TaskStory story = byKey.get(key);
    ONE_RESULT.require(story != null, "%s has the key %s, which nobody sent", id, key);
    return exists(requireNonNull(story), id);
  }

  private TaskStory exists(TaskStory story, String id) {
    DURABILITY.require(story.mayBeStored(), "%s was refused, but stored", story);
    int disks = copies.count(story.request());
    DURABILITY.require(disks >= COPIES, "%s is synced on only %d disks", story, disks);
    if (story.id == null) {
      story.id = id;
      checkNotDenied(story);
    }
    if (id.equals(story.id)) {
      return story;
    }
    // What was sent again may itself be a later lane's task, and each id must have one story.
    TaskStory first = requireNonNull(byKey.get(story.key()));
    return id.equals(first.id) ? first : inLaterLane(first, id);
  }

  /** A resend makes a second task only in a new lane that has taken the name of the first one's. */
  private TaskStory inLaterLane(TaskStory first, String id) {
    TaskStory other = namesakes.get(first, id);
    if (other == null) {
      List<String> ids = new ArrayList<>(namesakes.row(first).keySet());
      ids.add(requireNonNull(first.id));
      ids.add(id);
      List<Integer> lanes = ids.stream().map(commits::laneOf).filter(Objects::nonNull).toList();
      long named =
          views.leavesNamed(first.request().lane()).stream()
              .map(ViewCheck.Leaf::serial)
              .distinct()
              .count();
      ONE_RESULT.require(
          ids.size() <= named && Set.copyOf(lanes).size() == lanes.size(),
          "%s is also %s",
          first,
          id);
      other = new TaskStory(first.request(), first.timeLimitMs);
      other.id = id;
      other.sendsNotRefused = 1;
      namesakes.put(first, id, other);
    }
    return other;
  }

  /** What befell another lane of the same name excuses nothing. */
  private boolean ownLaneWas(TaskStory story, Predicate<ViewCheck.Leaf> state) {
    Integer lane = story.id == null ? null : commits.laneOf(story.id);
    return views.leavesNamed(story.request().lane()).stream()
        .anyMatch(leaf -> (lane == null || lane == leaf.id()) && state.test(leaf));
  }

  private Stream<TaskStory> stories() {
    return Stream.concat(byKey.values().stream(), namesakes.values().stream());
  }

  /** A call about an acknowledged task failed. */
  public void failed(TaskStory story, ApiError error) {
    DURABILITY.require(
        error.code() == ApiError.Code.UNAVAILABLE, "asking for %s gave %s", story, error);
  }

  /** The feed of {@link #FOLLOWED_JOB} has yielded the task. */
  public void fedByJob(Task task) {
    TaskStory story = exists(task.key(), task.id());
    ONE_RESULT.require(FOLLOWED_JOB.equals(task.job()), "%s is in another job's feed", story);
    ONE_RESULT.require(!story.inJobFeed, "%s is in its job's feed twice", story);
    story.inJobFeed = true;
  }

  /** A read or a cancel has returned the task. */
  public void seen(Task task, @Nullable Task outcomeWhenAsked) {
    TaskStory story = exists(task.key(), task.id());
    Result result = task.result();
    if (result == null) {
      ONE_RESULT.require(outcomeWhenAsked == null, "%s lost its result", story);
    } else if (story.outcome == null) {
      story.outcome = task;
      // Whether a job before it has failed is for the JobCheck to say, once all have ended.
      boolean waits = !story.request().awaitedJobs().isEmpty();
      ResultCheck.check(story, task.state(), result, waits || cancelWasAsked(story));
    } else {
      ONE_RESULT.require(story.outcome.equals(task), "%s, and then %s", story.outcome, task);
    }
  }

  /** The result feed has yielded the task. */
  public void fed(Task task) {
    TaskStory story = exists(task.key(), task.id());
    ONE_RESULT.require(task.result() != null, "the feed has %s unfinished", story);
    ONE_RESULT.require(!story.inFeed, "the feed has %s twice", story);
    story.inFeed = true;
    seen(task, null);
  }

  boolean cancelWasAsked(TaskStory story) {
    return story.cancelAsked
        || cancelledJobs.contains(jobOf(story))
        || ownLaneWas(story, ViewCheck.Leaf::stranded);
  }

  /**
   * Whether nobody had seen the pool hold all of the earlier task's job, both when a client
   * cancelled that job and when the follower was sent.
   */
  boolean followsJobCutShort(TaskStory follower, TaskStory earlier) {
    return jobsCutShort.contains(jobOf(earlier))
        && jobsShortWhenSent.containsEntry(follower, earlier.request().job());
  }

  /** A job that was cancelled before it was whole never becomes so. */
  boolean cutShortForGood(TaskStory ofJob) {
    return jobsCutShort.contains(jobOf(ofJob));
  }

  private static JobName jobOf(TaskStory story) {
    return new JobName(story.request().lane(), story.request().job());
  }

  /** The tasks that may be stored, and that the feed has not yielded. */
  public List<TaskStory> unfinished() {
    return stories().filter(story -> story.expected() && !story.inEveryFeed()).toList();
  }

  /** Every result that a client has seen. */
  public List<Task> outcomes() {
    return stories().map(story -> story.outcome).filter(Objects::nonNull).toList();
  }
}
