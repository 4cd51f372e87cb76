package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Notifier;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.Letter;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.CommandText;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the homes of jobs how far this shard's tasks of them have got. */
public final class JobReports {
  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows rows;
  private final JobMail mail;

  /** The jobs that may be due a report, and whether a task of each has not succeeded. */
  private final Map<JobRef, Boolean> due = new LinkedHashMap<>();

  public JobReports(ShardState state, ShardBatch batch, JobRows rows, JobMail mail) {
    this.state = state;
    this.batch = batch;
    this.rows = rows;
    this.mail = mail;
  }

  /** Call it when one of the queue's tasks gets its result. */
  public void finished(TaskQueue queue, Task task) {
    boolean failed = task.state() != Task.State.SUCCEEDED && !task.wasSkipped();
    if (!queue.key().job().isEmpty() && (failed || queue.unfinished() == 0)) {
      due.merge(queue.job(), failed, Boolean::logicalOr);
    }
    if (failed
        && !queue.toldFailure
        && task.request() != null
        && task.request().notifyTo() != null) {
      queue.toldFailure = true;
      Result result = requireNonNull(task.result());
      String reason = requireNonNullElse(result.reason(), "exit code " + result.exitCode());
      tell(
          queue.job(),
          new Notifier.Failure(task.id(), task.state(), CommandText.shortened(reason)));
    }
  }

  public void granted(TaskQueue queue, TaskSpec task) {
    if (!queue.toldStart && task.job().notifyTo() != null) {
      queue.toldStart = true;
      tell(queue.job(), null);
    }
  }

  private void tell(JobRef job, Notifier.@Nullable Failure failure) {
    if (job.livesIn(state.lanes)) {
      mail.post(job.homeIn(state.lanes), new Letter.News(job, failure));
    }
  }

  /** Call it when the queue's cancelled tasks are known to have stopped. */
  public void stopped(TaskQueue queue) {
    if (!queue.key().job().isEmpty()) {
      due.putIfAbsent(queue.job(), false);
    }
  }

  /** Posts the reports of the batch that is about to be appended. */
  public void seal() {
    due.forEach(
        (job, failed) -> {
          JobTally tally = rows.tallyOf(job);
          if (failed || tally.unfinished() == 0) {
            report(job, tally, List.of());
          }
        });
    due.clear();
  }

  /** Call it before the job takes new tasks, which would hide that others are gone. */
  public boolean lacks(JobRef job, long tasksKnown) {
    return tasksKnown > 0 && rows.tallyOf(job).tasks() < tasksKnown;
  }

  /** The tally for a submission's answer. Damage is also posted, as that answer may be lost. */
  public JobTally tallyOf(JobRef job, boolean damaged) {
    JobTally tally = damaged ? rows.tallyOf(job).asDamaged() : rows.tallyOf(job);
    if (damaged) {
      report(job, tally, List.of());
    }
    return tally;
  }

  public void receive(Letter.FindTasks question) {
    JobRef job = question.job();
    JobTally tally = rows.tallyOf(job);
    report(
        job,
        tally.tasks() < question.tasksKnown() ? tally.asDamaged() : tally,
        question.sought().stream().anyMatch(DeclaredTask::wasImported)
            ? findImported(job, question.sought())
            : question.sought().stream()
                .map(task -> find(job, task))
                .filter(Objects::nonNull)
                .toList());
  }

  /**
   * Twins may lie on any of the lane's shards, so each passes on to the next those that it lacks.
   * The one that has the last of them reports them all.
   */
  private List<DeclaredTask> findImported(JobRef job, List<DeclaredTask> sought) {
    if (!job.livesIn(state.lanes)) {
      return List.of();
    }
    Multiset<DeclaredTask> left = LinkedHashMultiset.create(sought);
    List<DeclaredTask> kinds = List.copyOf(left.elementSet());
    for (DeclaredTask task : kinds) {
      left.remove(task, twinsOf(job.lane(), task.digest(), left.count(task)));
    }
    state.lanes.get(job.lane()).shards().stream()
        .filter(shard -> shard > state.shard && !left.isEmpty())
        .min(Integer::compare)
        .ifPresent(next -> mail.post(next, new Letter.FindTasks(job, 0, List.copyOf(left))));
    return kinds.stream().filter(task -> !left.contains(task)).toList();
  }

  /** How many tasks with this digest format 4 stored here. It stops counting once it has enough. */
  private int twinsOf(int lane, long digest, int enough) {
    byte[] from = RowKeys.digest(lane, digest, new TaskRef(0, 0));
    byte[] to = RowKeys.digest(lane, digest, new TaskRef(Long.MAX_VALUE, 0));
    return batch.scan(from, to, enough, Integer.MAX_VALUE).stream()
        .mapToInt(row -> Codec.PLAIN.decode(row.value(), int[].class)[0])
        .sum();
  }

  public void receive(Letter.Census census) {
    JobRef job = census.job();
    if (job.livesIn(state.lanes)) {
      mail.post(job.homeIn(state.lanes), new Letter.CensusReturn(census, rows.tallyOf(job)));
    }
  }

  public void reportExpiry(JobRef job) {
    JobTally tally = rows.tallyOf(job);
    if (tally.expired()) {
      report(job, tally, List.of());
    }
  }

  private @Nullable DeclaredTask find(JobRef job, DeclaredTask task) {
    KeyRow known = batch.get(RowKeys.key(job.lane(), requireNonNull(task.key())), KeyRow.class);
    return known != null
            && known.jobId() == job.id()
            && (task.digest() == DeclaredTask.ANY_CONTENT || task.digest() == known.digest())
        ? task.storedBy(state.level >= 8 ? known.origin() : null)
        : null;
  }

  private void report(JobRef job, JobTally tally, List<DeclaredTask> found) {
    if (job.livesIn(state.lanes)) {
      mail.post(job.homeIn(state.lanes), new Letter.Report(job, tally, found));
    }
  }
}
