package dev.allot.shard.job;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What shards tell each other of jobs, through {@link JobMail}. Each may come twice, or late. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Letter {
  /**
   * To the job's home: a task has failed, or the sender's tasks have all finished or expired.
   *
   * @param found those of a {@link FindTasks} that the sender has
   */
  record Report(JobRef job, JobTally tally, List<DeclaredTask> found) implements Letter {}

  /** From the home, which knows that the shard had this many. It asks for a {@link Report}. */
  record FindTasks(JobRef job, long tasksKnown, List<DeclaredTask> sought) implements Letter {}

  /** From the home: the job has no record any more, so its counts may go. */
  record Forget(JobRef job) implements Letter {}

  /** To the home of a sibling: this job has expired, unless the sibling still has tasks. */
  record MayExpire(JobRef job, JobRef sibling) implements Letter {}

  /** The answer, if the sibling has none. */
  record SiblingExpired(JobRef job, JobRef sibling) implements Letter {}

  /** To the home: a queue of this many tasks waits for the job. It asks for a {@link Verdict}. */
  record Follow(Dependency on, long queue, long tasks) implements Letter {}

  /** To the home: the queue waits no longer, unless it has grown beyond this many tasks since. */
  record Unfollow(JobRef job, long queue, long tasks) implements Letter {}

  /** From the home to itself: the followers from this one on may be due their verdicts. */
  record Notify(JobRef job, int fromShard, long fromQueue) implements Letter {}

  /** From the home. With no failure, the job no longer holds the queue back. */
  record Verdict(Follow of, @Nullable String failure) implements Letter {}
}
