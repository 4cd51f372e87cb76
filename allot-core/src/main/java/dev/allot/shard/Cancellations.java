package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.task.TaskRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cancels tasks, one at a time or by job. Only its worker knows whether a claimed task has started
 * and what it has used, so that worker is asked to stop it, and the result is recorded when it
 * answers.
 */
public final class Cancellations {
  /** After this long, a task is cancelled without its worker's word, and so at no charge. */
  public static final long WORKER_PATIENCE_MS = 2_000;

  /** Cancelling a job yields after this many tasks, so that a large one delays no other lane. */
  private static final int CANCELS_PER_BATCH = 200;

  private final ShardState state;
  private final Batch batch;
  private final Backlog backlog;
  private final Claims claims;
  private final Results results;
  private final Loop loop;

  Cancellations(
      ShardState state, Batch batch, Backlog backlog, Claims claims, Results results, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.backlog = backlog;
    this.claims = claims;
    this.results = results;
    this.loop = loop;
  }

  /** Answers with the task, which must be unfinished, once a result of any kind is committed. */
  void cancel(TaskRef task, Consumer<? super Task> reply) {
    results.watch(task, reply::accept);
    Claim claim = state.claims.get(task);
    if (claim == null || claim.worker() == null) {
      claims.cancel(backlog.load(task));
    } else {
      claims.askToStop(claim);
      loop.afterMs(WORKER_PATIENCE_MS, () -> batch.guarded(() -> claims.cancelIfUnanswered(task)));
    }
  }

  /** Runs {@code then} once every task of the job has a committed result. */
  void cancelJob(int lane, String job, Runnable then) {
    List<TaskQueue> queues =
        state.holder(lane).queues.stream().filter(queue -> queue.key().job().equals(job)).toList();
    queues.forEach(queue -> queue.holds++);
    List<Claim> claimed =
        state.claims.values().stream()
            .filter(claim -> !claim.stopping() && queues.contains(state.queueOf(claim.task())))
            .toList();
    Countdown parts = new Countdown(claimed.size() + 1, then);
    claimed.forEach(claim -> cancel(claim.task(), _ -> parts.done()));
    cancelWaiting(new ArrayDeque<>(queues), parts::done);
  }

  private void cancelWaiting(Deque<TaskQueue> queues, Runnable then) {
    for (int count = 0; count < CANCELS_PER_BATCH && !queues.isEmpty(); count++) {
      if (queues.getFirst().waiting() > 0) {
        claims.cancel(backlog.take(queues.getFirst()));
      } else {
        queues.removeFirst().holds--;
      }
    }
    batch.afterCommit(queues.isEmpty() ? then : () -> cancelWaiting(queues, then));
  }
}
