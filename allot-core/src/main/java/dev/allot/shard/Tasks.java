package dev.allot.shard;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks tasks up and cancels them, one at a time or by job. Answers come once they are committed.
 */
public final class Tasks {
  /** A shard's list of all jobs is whole only if it is no longer than this. */
  public static final int MAX_JOBS_LISTED = 10_000;

  private static final int LANES_PER_TURN = 32;

  private final ShardState state;
  private final Batch batch;
  private final Intake intake;
  private final JobRows jobs;
  private final Cancellations cancellations;
  private final Results results;
  private final Loop loop;

  Tasks(
      ShardState state,
      Batch batch,
      Backlog backlog,
      JobRows jobs,
      Claims claims,
      Results results,
      Loop loop) {
    this.state = state;
    this.batch = batch;
    intake = new Intake(state, batch, backlog, loop);
    this.jobs = jobs;
    cancellations = new Cancellations(state, batch, backlog, claims, results, loop);
    this.results = results;
    this.loop = loop;
  }

  public void submit(List<NewTask> tasks, Consumer<List<Admitted>> reply) {
    intake.submit(tasks, reply);
  }

  /** Answers when the task has a result or the wait is over; with null if there is no such task. */
  public void read(TaskRef ref, long waitMs, Consumer<@Nullable Task> reply) {
    Task task = find(ref);
    if (task == null || task.result() != null || waitMs == 0) {
      batch.afterCommit(() -> reply.accept(task));
      return;
    }
    new Watcher(ref, waitMs, reply).watch();
  }

  public void cancel(TaskRef ref, Consumer<@Nullable Task> reply) {
    Task task = find(ref);
    if (task != null && task.result() == null) {
      cancellations.cancel(ref, reply);
    } else {
      batch.afterCommit(() -> reply.accept(task));
    }
  }

  /** Answers whether any of these keys, each given with its lane, has been accepted. */
  public void findKeys(List<LaneKey> keys, Consumer<Boolean> reply) {
    boolean any =
        keys.stream().anyMatch(key -> batch.read(Rows.key(key.lane(), key.key())) != null);
    batch.afterCommit(() -> reply.accept(any));
  }

  /** Counts one job of these lanes, or each of their jobs if {@code job} is null. */
  public void countJobs(List<Integer> lanes, @Nullable String job, Consumer<List<Job>> reply) {
    countOn(Lists.partition(lanes, LANES_PER_TURN).iterator(), job, new ArrayList<>(), reply);
  }

  private void countOn(
      Iterator<List<Integer>> lanes,
      @Nullable String job,
      List<Job> counts,
      Consumer<List<Job>> reply) {
    if (!lanes.hasNext() || (job == null && counts.size() > MAX_JOBS_LISTED)) {
      batch.afterCommit(() -> reply.accept(counts));
      return;
    }
    for (QueueRow row : jobs.of(lanes.next(), job)) {
      if (!row.key().job().isEmpty()) {
        counts.add(row.toJob(state.lanes.get(row.key().lane()).path()));
      }
    }
    loop.afterMicros(0, () -> batch.guarded(() -> countOn(lanes, job, counts, reply)));
  }

  public void cancelJob(int lane, String job, Consumer<List<Job>> reply) {
    cancellations.cancelJob(lane, job, () -> countJobs(List.of(lane), job, reply));
  }

  /** The queue of a task that waits. */
  public TaskQueue queueOf(TaskRef task) {
    return state.queueOf(task);
  }

  /** About how many of its lane's tasks on this shard start before a task that waits. */
  public long tasksAhead(TaskRef task) {
    TaskQueue queue = state.queueOf(task);
    long ahead = Math.clamp(task.index() - queue.head(), 0, queue.waiting() - 1);
    return ahead
        + queue.holder.queues.stream()
            .filter(other -> other.before(queue))
            .mapToLong(TaskQueue::waiting)
            .sum();
  }

  /** What the shard knows of a task now, committed or not. */
  public @Nullable Task find(TaskRef ref) {
    byte[] row = batch.read(Rows.task(ref));
    if (row == null) {
      return null;
    }
    OpenTask open = OpenTask.read(ref, row);
    if (open == null) {
      return results.find(ref, Codec.PLAIN.decode(row, TaskRow.class).resultBlock());
    }
    Claim claim = requireNonNullElse(state.claims.get(ref), Claim.first(ref));
    Task.State taskState = claim.worker() == null ? Task.State.WAITING : Task.State.RUNNING;
    return results.describe(open, taskState, claim.attempts(), null);
  }

  /** Waits for one task's result, for a limited time. */
  private final class Watcher implements Consumer<Task> {
    private final TaskRef task;
    private final Consumer<@Nullable Task> reply;
    private final Loop.Timer timeout;
    private boolean answered;

    Watcher(TaskRef task, long waitMs, Consumer<@Nullable Task> reply) {
      this.task = task;
      this.reply = reply;
      timeout = loop.afterMs(waitMs, () -> batch.guarded(this::giveUp));
    }

    void watch() {
      results.watch(task, this);
    }

    @Override
    public void accept(Task finished) {
      timeout.cancel();
      if (!answered) {
        reply.accept(finished);
      }
    }

    private void giveUp() {
      answered = true;
      results.unwatch(task, this);
      read(task, 0, reply);
    }
  }
}
