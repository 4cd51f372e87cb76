package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.Since;
import dev.allot.env.Notifier;
import dev.allot.lane.Lane;
import dev.allot.task.TaskRef;
import dev.allot.view.AuditRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What shards tell each other of jobs, through {@code JobMail}. Each may come twice, or late. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Letter {
  /** The job whose rows its receiver will read, if those may be old. */
  static Stream<JobRef> jobs(Letter letter) {
    return switch (letter) {
      case Report report -> Stream.of(report.job);
      case FindTasks question -> Stream.of(question.job);
      case Forget forget -> Stream.of(forget.job);
      case MayDrop question -> Stream.of(question.job);
      case Follow follow -> Stream.of(follow.on.ref());
      case Unfollow unfollow -> Stream.of(unfollow.job);
      case Notify notify -> Stream.of(notify.job);
      case News news -> Stream.of(news.job);
      case Control control -> Stream.of(control.job);
      case Census census -> Stream.of(census.job);
      default -> Stream.empty();
    };
  }

  /** The lane whose work it is: that of the job which it is about, or else the root. */
  static int laneOf(Letter letter) {
    return switch (letter) {
      case Drop answer -> answer.asked.job.lane();
      case MayExpire question -> question.job.lane();
      case SiblingExpired answer -> answer.job.lane();
      case SiblingLeft news -> news.expired.lane();
      case TellWatchers page -> page.lane;
      case Unpark unpark -> unpark.job.lane();
      case ItemsFell news -> news.job.lane();
      case JoinLine join -> join.asked.on.lane();
      case Placed placed -> placed.asked.on.lane();
      case LeaveLine leave -> leave.line.lane();
      case NextInLine next -> next.line.lane();
      case AskItems asked -> asked.jobs.getFirst().lane();
      case Verdict verdict -> verdict.of.on.lane();
      case CensusReturn answer -> answer.of.job.lane();
      default -> jobs(letter).findFirst().map(JobRef::lane).orElse(Lane.ROOT);
    };
  }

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

  /** To the home: may the {@link KeptResults} go that the sender wrote up to this age? */
  @Since(7)
  record MayDrop(JobRef job, long upToAgeMs, long era) implements Letter {}

  /** The answer, if no task waits for the job or takes its files. */
  @Since(7)
  record Drop(MayDrop asked) implements Letter {}

  /** To the home of a sibling: this job has expired, unless the sibling still has tasks. */
  record MayExpire(JobRef job, JobRef sibling) implements Letter {}

  /** The answer, if the sibling has none. */
  record SiblingExpired(JobRef job, JobRef sibling) implements Letter {}

  /** For another of the lane's shards to keep, in case the task's own goes back in time. */
  @Since(6)
  record TaskCancelled(AuditRecord entry) implements Letter {}

  /** The sibling has expired with those joint requests, so that no recovery takes it for lost. */
  @Since(6)
  record SiblingLeft(JobRef job, JobRef expired, long jointSum) implements Letter {}

  /**
   * To the home: a queue of this many tasks waits for the job. It asks for a {@link Verdict}.
   *
   * @param metBeforeEra see {@link Gate#metBeforeEra}
   */
  record Follow(
      Dependency on,
      long queue,
      long tasks,
      JobRef follower,
      int round,
      @Since(6) @Nullable Long metBeforeEra)
      implements Letter {
    public boolean supersedes(Follow other) {
      return Comparator.comparingLong(Follow::tasks)
              .thenComparingLong(follow -> requireNonNullElse(follow.metBeforeEra, 0L))
              .thenComparingInt(Follow::round)
              .compare(this, other)
          > 0;
    }
  }

  /** To the home of a job that asks for notices: a task has started or, with a failure, ended. */
  @Since(7)
  record News(JobRef job, Notifier.@Nullable Failure failure) implements Letter {}

  /** From the home, to the issuer of the job's permits: lower items are on their way. */
  @Since(8)
  record ItemsFell(JobRef job) implements Letter {}

  /** From the home. */
  record Control(JobRef job, JobControl control) implements Letter {}

  /** From a shard to itself: the job's parked queues from this one on lack its latest control. */
  record Unpark(JobRef job, long fromQueue) implements Letter {}

  /**
   * To a shard that may have these tasks of a job. A queue of another shard waits for them.
   *
   * @param jobs that job, and then the reruns in which to seek a task that has failed
   * @param items by the waiting task's index, what follows {@code JOB:} in the awaited one's key
   */
  record AskItems(List<JobRef> jobs, int shard, long queue, Map<Integer, String> items)
      implements Letter {}

  /** The answer for the queue's tasks that have these indexes. */
  record ItemsEnded(long queue, ItemEnding ending, List<Integer> indexes) implements Letter {}

  /**
   * From a shard to itself: the watchers on this page of the task, and on earlier ones, are due.
   */
  @Since(8)
  record TellWatchers(int lane, TaskRef task, int page, ItemEnding ending) implements Letter {}

  /** To the home: the queue waits no longer, unless it has grown beyond this many tasks since. */
  record Unfollow(JobRef job, long queue, long tasks) implements Letter {}

  /** From the home to itself: the followers from this one on may be due their verdicts. */
  record Notify(JobRef job, int fromShard, long fromQueue) implements Letter {}

  /**
   * From the home. With no failure, the job no longer holds the queue back.
   *
   * @param unmet whether the job has ended in a way that gives the queue nothing to do
   * @param endings how often the job has ended; null if it has no record
   */
  record Verdict(Follow of, @Nullable String failure, boolean unmet, @Nullable Long endings)
      implements Letter {}

  /**
   * From the home, of a job that has ended for this many times. It asks for a {@link CensusReturn}.
   */
  record Census(JobRef job, long endings) implements Letter {}

  /** To the home. */
  record CensusReturn(Census of, JobTally tally) implements Letter {}

  /**
   * To a line of singletons. It asks for a {@link Verdict}, and for a place unless it names one.
   *
   * @param running whether a task of the queue is with a worker
   */
  @Since(8)
  record JoinLine(Follow asked, @Nullable Long place, boolean running) implements Letter {}

  /** From a line. */
  @Since(8)
  record Placed(Follow asked, long place) implements Letter {}

  /** From the lines, in a new era: the queues from this one on must join again. */
  @Since(8)
  record RollCall(long era, long fromQueue) implements Letter {}

  /** The answer, after the last has. */
  @Since(8)
  record AllJoined(long era) implements Letter {}

  /** To a line of singletons: the queue has ended, unless it has grown beyond this many tasks. */
  @Since(8)
  record LeaveLine(JobRef line, long jobId, long queue, long tasks) implements Letter {}

  /** From the home of a line to itself: its first job may be due its turn. */
  @Since(8)
  record NextInLine(JobRef line, @Nullable Cursor from) implements Letter {
    /** The first of that job's queues that is yet to be told. */
    @Since(8)
    public record Cursor(int shard, long queue) {}
  }
}
