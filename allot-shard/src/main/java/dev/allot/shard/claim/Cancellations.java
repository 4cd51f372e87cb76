package dev.allot.shard.claim;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.ShardBacklog;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.Pace;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Cancels tasks, one at a time or by job. Only its worker knows whether a claimed task has started
 * and what it has used, so that worker is asked to stop it, and the result is recorded when the
 * task has ended, which may take its grace period.
 */
public final class Cancellations {
  /** If its worker is silent this long, a task is cancelled without its word, and at no charge. */
  public static final long WORKER_PATIENCE_MS = 2_000;

  /** A caller waits this long for running tasks to end, which covers the default grace period. */
  public static final long ANSWER_UNSTOPPED_MS = TaskRequest.DEFAULT_GRACE_MS + 5_000;

  static final String WHILE_WAITING = "cancelled while waiting";
  static final String UNANSWERED = "cancelled while its peer did not answer";

  private static final long ASK_AGAIN_MS = 500;

  /** A process that outlasts SIGKILL by this long is stuck in the kernel. */
  private static final long KILL_PATIENCE_MS = 30_000;

  // Cancelling jobs yields after this much, so that large ones delay no other lane.
  private static final int CANCELS_PER_BATCH = 200;
  private static final int BYTES_PER_BATCH = 512 << 10;

  /** A job that takes longer is only marked by then, so that a cancel of any size is prompt. */
  private static final long ANSWER_WITHIN_MS = 3_000;

  /** A job with no more than this on the shard is cancelled at once, however full the disk. */
  private static final int SMALL_JOB_BYTES = 32 << 10;

  private static final long LONGEST_PAUSE_MS = 100;

  private final ShardState state;
  private final ShardBatch batch;
  private final ShardBacklog backlog;
  private final Claims claims;
  private final Results results;
  private final Pace pace;
  private final Loop loop;

  /** The jobs that are being cancelled, which take turns. */
  private final SequencedMap<JobName, Sweep> sweeps = new LinkedHashMap<>();

  private boolean sweeping;

  // What is left of the open batch's part of the work.
  private int cancelsLeft;
  private int bytesLeft;

  private long restUntilMs = Long.MIN_VALUE;

  private record JobName(int lane, String job) {}

  public Cancellations(
      ShardState state,
      ShardBatch batch,
      ShardBacklog backlog,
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

  /** The task must be unfinished. Once the batch is committed, it gets no further attempt. */
  public void cancel(OpenTask open) {
    TaskRef task = open.ref();
    Claim claim = state.claims.get(task);
    if (claim == null || claim.state() == Claim.State.WAITING) {
      cancelWaiting(open, WHILE_WAITING);
    } else if (claim.state() == Claim.State.PARKED
        && (state.level < 8 || !claims.adoptions().expectsHeir(claim))) {
      claims.cancelParked(open, claim);
    } else if (!claim.stopAsked()) {
      claims.askToStop(claim);
      awaitStop(open);
    }
  }

  /** The task must be with no worker. */
  public void cancelWaiting(OpenTask open, String reason) {
    TaskQueue queue = state.queueOf(open.ref());
    if (!state.claims.containsKey(open.ref())) {
      queue.leave(open);
    }
    claims.cancel(open, reason);
    backlog.skipCancelled(queue);
  }

  private void awaitStop(OpenTask task) {
    long leftMs = task.spec().policy().graceMsOrDefault() + KILL_PATIENCE_MS;
    TaskRef ref = task.ref();
    batch.afterCommit(() -> askAgainSoon(ref, 0, leftMs));
  }

  /** It counts questions and not time, so that a pause of this peer is not the worker's silence. */
  private void askAgainSoon(TaskRef task, long silentMs, long leftMs) {
    loop.afterMs(ASK_AGAIN_MS, () -> batch.guarded(() -> askAgain(task, silentMs, leftMs)));
  }

  private void askAgain(TaskRef task, long silentBeforeMs, long leftBeforeMs) {
    Claim claim = state.claims.get(task);
    if (claim == null) {
      return;
    }
    if (claim.state() == Claim.State.PARKED) {
      awaitAdoption(claim, 0, KILL_PATIENCE_MS);
      return;
    }
    boolean slowed = state.speed(task) < 1;
    long leftMs =
        leftBeforeMs - ASK_AGAIN_MS / (slowed ? WorkerMessage.Check.MOST_GRACE_STRETCH : 1);
    long silentMs = claims.askAgain(claim) ? 0 : silentBeforeMs + ASK_AGAIN_MS;
    if (silentMs >= WORKER_PATIENCE_MS) {
      claims.cancelUnanswered(claim, UNANSWERED);
    } else if (leftMs <= 0) {
      claims.cancelUnanswered(claim, "cancelled, but its peer could not end its processes");
    } else {
      askAgainSoon(task, silentMs, leftMs);
    }
  }

  /** Once its heir has it, it is stopped in order. It does not wait for a full cap to let it. */
  private void awaitAdoption(Claim claim, long pleadedMs, long leftMs) {
    if (pleadedMs >= WORKER_PATIENCE_MS || leftMs <= 0) {
      claims.cancelUnanswered(claim, UNANSWERED);
    }
    loop.afterMs(
        ASK_AGAIN_MS,
        () ->
            batch.guarded(
                () -> {
                  Claim now = state.claims.get(claim.task());
                  if (now != null && now.state() == Claim.State.PARKED) {
                    long moreMs = claims.adoptions().hasPlea(now.task()) ? ASK_AGAIN_MS : 0;
                    awaitAdoption(now, pleadedMs + moreMs, leftMs - ASK_AGAIN_MS);
                  } else if (now != null && now.state() == Claim.State.CANCELLING) {
                    claims.askToStop(now);
                    awaitStop(backlog.load(now.task()));
                  }
                }));
  }

  /**
   * Runs {@code then} once every task of the job has a committed result. If that would take long,
   * it runs once the running tasks have theirs, or have a long grace period still to go, and the
   * rest are marked never to start.
   */
  public void cancelJob(int lane, String job, Runnable then) {
    Sweep sweep = sweepOf(lane, job);
    sweep.answer.askers.add(then);
    List.copyOf(state.lanePart(lane).waiting().ofJob(job)).forEach(sweep::hold);
    if (!sweeping) {
      sweepOn();
    }
  }

  /** Cancels the tasks of a queue that is marked as {@link QueueRow#cancelling}. */
  public void cancelQueue(TaskQueue queue) {
    sweepOf(queue.key().lane(), queue.key().job()).hold(queue);
    if (!sweeping) {
      sweepOn();
    }
  }

  /**
   * For a cancel that the shard had forgotten. The batch may be closing, so it begins in the next.
   */
  public void repeat(TaskQueue queue) {
    queue.cancelling = true;
    state.hold(queue, 1);
    batch.afterCommit(
        () -> {
          cancelQueue(queue);
          state.hold(queue, -1);
        });
  }

  /** Takes up the cancels that earlier owners have answered and not finished. */
  public void resume() {
    for (Claim claim : state.claims.values()) {
      if (claim.stopAsked() && claim.state() != Claim.State.CANCELLED) {
        awaitStop(backlog.load(claim.task()));
      }
    }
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

  /** How many jobs are being cancelled. */
  public int jobsUnderWay() {
    return sweeps.size();
  }

  private void sweepOn() {
    sweeping = !sweeps.isEmpty();
    if (!sweeping) {
      return;
    }
    cancelsLeft = CANCELS_PER_BATCH;
    bytesLeft = BYTES_PER_BATCH;
    for (int turns = sweeps.size(); turns > 0 && cancelsLeft > 0 && bytesLeft > 0; turns--) {
      Map.Entry<JobName, Sweep> next = sweeps.pollFirstEntry();
      if (!next.getValue().step()) {
        sweeps.put(next.getKey(), next.getValue());
      }
    }
    if (batch.used() && sweeps.isEmpty()) {
      batch.afterCommit(this::sweepOn);
    } else if (batch.used()) {
      batch.afterCommit(() -> loop.inBulk("cancels", () -> batch.guarded(this::sweepOn)));
    } else {
      // Even an empty batch would take some of a full disk's reserve.
      long pauseMs =
          resting() ? Math.min(restUntilMs - loop.nowMs(), LONGEST_PAUSE_MS) : LONGEST_PAUSE_MS;
      loop.afterMs(pauseMs, () -> batch.guarded(this::sweepOn));
    }
  }

  private String reasonOf(TaskQueue queue) {
    return requireNonNullElse(
        queue.gate.failure(),
        state.lanes.stranded(queue.key().lane())
            ? WHILE_WAITING + ", as its lane was removed while paused"
            : WHILE_WAITING);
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
        give();
      }
    }

    void give() {
      askers.forEach(Runnable::run);
      askers.clear();
    }
  }

  /** Cancels one job, for all who have asked. Its queues are held, so it gains no new claims. */
  private final class Sweep {
    private final SequencedSet<TaskQueue> held = new LinkedHashSet<>();
    private final SequencedSet<TaskRef> claimed = new LinkedHashSet<>();
    private final long beganAtMs = loop.nowMs();
    private Answer answer = new Answer();
    private boolean claimsListed = true;

    void hold(TaskQueue queue) {
      if (held.add(queue)) {
        state.hold(queue, 1);
        claimsListed &= queue.claims == 0;
      }
    }

    /** Answers whether it has dealt with every task. */
    boolean step() {
      if (!claimsListed) {
        claimsListed = true;
        state.claims.values().stream()
            .filter(
                claim ->
                    claim.state() != Claim.State.WAITING
                        && held.contains(state.queueOf(claim.task())))
            .map(Claim::task)
            .forEach(claimed::add);
      }
      boolean large = large();
      long waitingBytes = large ? bytesForLargeJob() : BYTES_PER_BATCH;
      int bytes = 0;
      for (; cancelsLeft > 0 && bytes < bytesLeft; cancelsLeft--) {
        if (!claimed.isEmpty()) {
          bytes += cancelClaimed(claimed.removeFirst());
        } else if (held.isEmpty()) {
          bytesLeft -= bytes;
          answerOnceCommitted();
          return true;
        } else if (held.getFirst().waiting() == 0) {
          mark(held.getFirst(), false);
          state.hold(held.removeFirst(), -1);
        } else if (held.getFirst().skipping || bytes >= waitingBytes) {
          break;
        } else {
          OpenTask task = backlog.take(held.getFirst());
          long recorded = results.bytesRecorded();
          claims.cancel(task, reasonOf(held.getFirst()));
          bytes += task.row().length;
          // Each block of results has a copy of the part that their rows lack.
          bytes += task.common() == null ? 0 : (int) (results.bytesRecorded() - recorded);
        }
      }
      bytesLeft -= bytes;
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
      Answer due = answer;
      batch.afterCommit(
          () -> {
            due.committed();
            if (!due.askers.isEmpty()) {
              long leftMs = Math.max(0, beganAtMs + ANSWER_UNSTOPPED_MS - loop.nowMs());
              loop.afterMs(leftMs, () -> batch.guarded(due::give));
            }
          });
      answer = new Answer();
    }

    private int cancelClaimed(TaskRef task) {
      Claim claim = state.claims.get(task);
      if (claim == null || claim.state() == Claim.State.CANCELLED) {
        return 0;
      }
      OpenTask open = backlog.load(task);
      Answer awaiting = answer;
      awaiting.awaited++;
      results.watch(task, _ -> awaiting.committed());
      cancel(open);
      return open.bytes();
    }
  }
}
