package dev.allot.shard;

import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Cancels tasks, one at a time or by job. Only its worker knows whether a claimed task has started
 * and what it has used, so that worker is asked to stop it, and the result is recorded when it
 * answers.
 */
public final class Cancellations {
  /** After this long, a task is cancelled without its worker's word, and so at no charge. */
  public static final long WORKER_PATIENCE_MS = 2_000;

  // Cancelling jobs yields after this much, so that large ones delay no other lane.
  private static final int CANCELS_PER_BATCH = 200;
  private static final int BYTES_PER_BATCH = 512 << 10;

  /** Well inside the time for which a gateway holds the call. */
  private static final long ANSWER_WITHIN_MS = 10_000;

  /** A job with no more than this on the shard is cancelled at once, however full the disk. */
  private static final int SMALL_JOB_BYTES = 32 << 10;

  private static final long LONGEST_PAUSE_MS = 100;

  private final ShardState state;
  private final Batch batch;
  private final Backlog backlog;
  private final Claims claims;
  private final Results results;
  private final Pace pace;
  private final Loop loop;

  /** The jobs that are being cancelled, which take turns. */
  private final SequencedMap<JobName, Sweep> sweeps = new LinkedHashMap<>();

  private boolean sweeping;
  private long restUntilMs = Long.MIN_VALUE;

  private record JobName(int lane, String job) {}

  Cancellations(
      ShardState state,
      Batch batch,
      Backlog backlog,
      Claims claims,
      Results results,
      Pace pace,
      Loop loop) {
    this.pace = pace;
    this.state = state;
    this.batch = batch;
    this.backlog = backlog;
    this.claims = claims;
    this.results = results;
    this.loop = loop;
  }

  /** Answers with the task, which must be unfinished, once a result of any kind is committed. */
  void cancel(TaskRef task, Consumer<? super Task> reply) {
    cancel(backlog.load(task), reply);
  }

  private void cancel(OpenTask open, Consumer<? super Task> reply) {
    TaskRef task = open.ref();
    results.watch(task, reply::accept);
    Claim claim = state.claims.get(task);
    if (claim == null || claim.worker() == null) {
      TaskQueue queue = state.queueOf(task);
      if (claim == null) {
        queue.leave(open);
      }
      claims.cancel(open);
      backlog.skipCancelled(queue);
    } else {
      claims.askToStop(claim);
      loop.afterMs(WORKER_PATIENCE_MS, () -> batch.guarded(() -> claims.cancelIfUnanswered(task)));
    }
  }

  /**
   * Runs {@code then} once every task of the job has a committed result. If that would take long,
   * it runs once the running tasks have theirs, and the rest are marked never to start.
   */
  void cancelJob(int lane, String job, Runnable then) {
    Sweep sweep = sweepOf(lane, job);
    sweep.answer.askers.add(then);
    List.copyOf(state.holder(lane).waiting().ofJob(job)).forEach(sweep::hold);
    if (!sweeping) {
      sweepOn();
    }
  }

  /** Takes up the cancels that earlier owners have answered and not finished. */
  void resume() {
    for (TaskQueue queue : state.queues.values()) {
      if (queue.cancelling) {
        sweepOf(queue.key().lane(), queue.key().job()).hold(queue);
      }
    }
    sweepOn();
  }

  private Sweep sweepOf(int lane, String job) {
    return sweeps.computeIfAbsent(new JobName(lane, job), _ -> new Sweep());
  }

  private void sweepOn() {
    Map.Entry<JobName, Sweep> next = sweeps.pollFirstEntry();
    sweeping = next != null;
    if (next == null) {
      return;
    }
    if (!next.getValue().step()) {
      sweeps.put(next.getKey(), next.getValue());
    }
    if (batch.used()) {
      batch.afterCommit(this::sweepOn);
    } else {
      // Even an empty batch would take some of a full disk's reserve.
      long pauseMs =
          resting() ? Math.min(restUntilMs - loop.nowMs(), LONGEST_PAUSE_MS) : LONGEST_PAUSE_MS;
      loop.afterMs(pauseMs, () -> batch.guarded(this::sweepOn));
    }
  }

  private boolean resting() {
    return loop.nowMs() < restUntilMs;
  }

  /** A large job must not use up the room that compaction, expiry and every other cancel need. */
  private long bytesForLargeJob() {
    return resting() || !batch.room().atLeast(Room.LOW) ? 0 : pace.stepBytes();
  }

  /** Those who wait to hear of a sweep. */
  private static final class Answer {
    final List<Runnable> askers = new ArrayList<>();

    /** Results that are not committed yet, and one more until the sweep's own step is. */
    int awaited = 1;

    void committed() {
      if (--awaited == 0) {
        askers.forEach(Runnable::run);
      }
    }
  }

  /** Cancels one job, for all who have asked. Its queues are held, so it gains no new claims. */
  private final class Sweep {
    private final SequencedSet<TaskQueue> held = new LinkedHashSet<>();
    private final SequencedSet<TaskRef> claimed = new LinkedHashSet<>();
    private final long beganAtMs = loop.nowMs();
    private Answer answer = new Answer();
    private boolean claimsListed;

    void hold(TaskQueue queue) {
      if (held.add(queue)) {
        state.hold(queue, 1);
        claimsListed = false;
      }
    }

    /** Answers whether it has dealt with every task. */
    boolean step() {
      if (!claimsListed) {
        claimsListed = true;
        state.claims.values().stream()
            .filter(claim -> claim.worker() != null && held.contains(state.queueOf(claim.task())))
            .map(Claim::task)
            .forEach(claimed::add);
      }
      boolean large = large();
      long waitingBytes = large ? bytesForLargeJob() : BYTES_PER_BATCH;
      int bytes = 0;
      for (int count = 0; count < CANCELS_PER_BATCH && bytes < BYTES_PER_BATCH; count++) {
        if (!claimed.isEmpty()) {
          bytes += cancelClaimed(claimed.removeFirst());
        } else if (held.isEmpty()) {
          answerOnceCommitted();
          return true;
        } else if (held.getFirst().waiting() == 0) {
          mark(held.getFirst(), false);
          state.hold(held.removeFirst(), -1);
        } else if (held.getFirst().skipping || bytes >= waitingBytes) {
          break;
        } else {
          OpenTask task = backlog.take(held.getFirst());
          claims.cancel(task);
          bytes += task.row().length;
        }
      }
      if (large && bytes > 0) {
        restUntilMs = loop.nowMs() + pace.restMsAfter(bytes, batch.room());
      }
      boolean slow =
          (large && batch.room() != Room.AMPLE) || loop.nowMs() - beganAtMs >= ANSWER_WITHIN_MS;
      if (slow && claimed.isEmpty() && !answer.askers.isEmpty()) {
        held.forEach(queue -> mark(queue, true));
        answerOnceCommitted();
      }
      return false;
    }

    private boolean large() {
      return held.stream().mapToLong(TaskQueue::waiting).sum() > CANCELS_PER_BATCH
          || held.stream().mapToLong(TaskQueue::waitingBytes).sum() > SMALL_JOB_BYTES;
    }

    private void mark(TaskQueue queue, boolean cancelling) {
      if (queue.cancelling != cancelling) {
        queue.cancelling = cancelling;
        state.changed(queue);
      }
    }

    private void answerOnceCommitted() {
      batch.afterCommit(answer::committed);
      answer = new Answer();
    }

    private int cancelClaimed(TaskRef task) {
      Claim claim = state.claims.get(task);
      if (claim == null || claim.stopping()) {
        return 0;
      }
      OpenTask open = backlog.load(task);
      Answer awaiting = answer;
      awaiting.awaited++;
      cancel(open, _ -> awaiting.committed());
      return open.row().length;
    }
  }
}
