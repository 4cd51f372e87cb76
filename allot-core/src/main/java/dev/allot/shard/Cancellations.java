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

  private static final long FULL_DISK_PAUSE_MS = 100;
  private static final int BYTES_ON_FULL_DISK = 1 << 20;

  private final ShardState state;
  private final Batch batch;
  private final Backlog backlog;
  private final Claims claims;
  private final Results results;
  private final Loop loop;

  /** The jobs that are being cancelled, which take turns. */
  private final SequencedMap<JobName, Sweep> sweeps = new LinkedHashMap<>();

  private boolean sweeping;
  private long bytesSinceRoom;

  private record JobName(int lane, String job) {}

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

  /** Runs {@code then} once every task of the job has a committed result. */
  void cancelJob(int lane, String job, Runnable then) {
    sweeps.computeIfAbsent(new JobName(lane, job), Sweep::new).join(then);
    if (!sweeping) {
      sweepOn();
    }
  }

  private void sweepOn() {
    Map.Entry<JobName, Sweep> next = sweeps.pollFirstEntry();
    sweeping = next != null;
    if (next != null) {
      if (!next.getValue().step()) {
        sweeps.put(next.getKey(), next.getValue());
      }
      batch.afterCommit(
          batch.room() == Room.AMPLE
              ? this::sweepOn
              : () -> loop.afterMs(FULL_DISK_PAUSE_MS, () -> batch.guarded(this::sweepOn)));
    }
  }

  /**
   * A cancelled task takes more room than a waiting one, until it expires. So a large job could use
   * up the room that expiry and every other cancel need.
   */
  private boolean roomForLargeJobs() {
    if (batch.room().atLeast(Room.LOW)) {
      bytesSinceRoom = 0;
    }
    return bytesSinceRoom < BYTES_ON_FULL_DISK && batch.room().atLeast(Room.RESERVE);
  }

  /** Cancels one job, for all who have asked. Its queues are held, so it gains no new claims. */
  private final class Sweep {
    private final JobName name;
    private final SequencedSet<TaskQueue> held = new LinkedHashSet<>();
    private final SequencedSet<TaskRef> claimed = new LinkedHashSet<>();
    private final List<Runnable> askers = new ArrayList<>();
    private boolean claimsListed;

    /** Results that are not committed yet, and one more until the last step is. */
    private int awaited = 1;

    Sweep(JobName name) {
      this.name = name;
    }

    void join(Runnable then) {
      askers.add(then);
      for (TaskQueue queue : state.holder(name.lane()).waiting().ofJob(name.job())) {
        if (held.add(queue)) {
          state.hold(queue, 1);
          claimsListed = false;
        }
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
      for (int count = 0, bytes = 0;
          count < CANCELS_PER_BATCH && bytes < BYTES_PER_BATCH;
          count++) {
        if (!claimed.isEmpty()) {
          bytes += cancelClaimed(claimed.removeFirst());
        } else if (held.isEmpty()) {
          batch.afterCommit(this::recorded);
          return true;
        } else if (held.getFirst().waiting() == 0) {
          state.hold(held.removeFirst(), -1);
        } else if (held.getFirst().skipping
            || (held.getFirst().waiting() > CANCELS_PER_BATCH && !roomForLargeJobs())) {
          break;
        } else {
          OpenTask task = backlog.take(held.getFirst());
          claims.cancel(task);
          bytesSinceRoom += task.row().length;
          bytes += task.row().length;
        }
      }
      return false;
    }

    private int cancelClaimed(TaskRef task) {
      Claim claim = state.claims.get(task);
      if (claim == null || claim.stopping()) {
        return 0;
      }
      OpenTask open = backlog.load(task);
      awaited++;
      cancel(open, _ -> recorded());
      return open.row().length;
    }

    private void recorded() {
      if (--awaited == 0) {
        askers.forEach(Runnable::run);
      }
    }
  }
}
