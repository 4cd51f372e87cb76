package dev.allot.shard;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.task.TaskRef;
import dev.allot.task.TaskRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes tasks in, once for each key, and keeps the queues that hold them. */
final class Backlog {
  /** Each open queue costs memory and a look at every start. */
  private static final int MAX_QUEUES_PER_LANE = 1_000;

  private static final long SHELVE_AFTER_MS = 30_000;

  private final ShardState state;
  private final Batch batch;
  private final Runnable flush;

  Backlog(ShardState state, Batch batch, Runnable flush) {
    this.state = state;
    this.batch = batch;
    this.flush = flush;
  }

  Admitted admit(NewTask task, long nowMs) {
    TaskRequest request = task.request();
    byte[] keyRow = Rows.key(task.lane(), requireNonNull(request.key()));
    long digest = TaskRules.digest(request);
    KeyRow known = batch.get(keyRow, KeyRow.class);
    if (known != null) {
      return new Admitted(statusOfRepeat(known, digest, task.origin()), known.task(), null);
    }
    QueueKey key = QueueKey.of(task.lane(), request);
    String refusal = refusal(key);
    if (refusal != null) {
      return new Admitted(Submission.Status.REFUSED, null, refusal);
    }
    TaskQueue queue = queue(key);
    TaskRef ref = queue.append(request, nowMs, batch);
    batch.insert(keyRow, new KeyRow(ref, digest, task.origin()));
    state.changed(queue);
    state.acceptedInTerm++;
    return new Admitted(Submission.Status.ACCEPTED, ref, null);
  }

  /** Reads a task that must have no result yet. */
  OpenTask load(TaskRef task) {
    byte[] row = batch.require(Rows.task(task));
    return requireNonNull(OpenTask.read(task, row), "the task has a result");
  }

  OpenTask take(TaskQueue queue) {
    return queue.returned.isEmpty()
        ? queue.take(batch, flush)
        : load(queue.returned.iterator().next());
  }

  /** The first lane from this one on that has a shelved queue, or else the largest int. */
  int firstShelvedLaneFrom(int lane) {
    flush.run();
    List<Store.Row> rows =
        batch.scan(
            Rows.queue(lane, "", Integer.MAX_VALUE), Rows.afterQueuesOf(Integer.MAX_VALUE), 1, 1);
    return rows.isEmpty()
        ? Integer.MAX_VALUE
        : Codec.PLAIN.decode(rows.getFirst().value(), QueueRow.class).key().lane();
  }

  /** Moves queues that have long been empty out of memory. */
  void shelveIdleQueues() {
    List<TaskQueue> idle =
        state.queues.values().stream()
            .filter(queue -> empty(queue) && state.ageMs - queue.usedAtMs > SHELVE_AFTER_MS)
            .toList();
    idle.forEach(this::shelve);
  }

  private static Submission.Status statusOfRepeat(KeyRow known, long digest, long origin) {
    if (known.digest() != digest) {
      return Submission.Status.CONFLICT;
    }
    return known.origin() == origin ? Submission.Status.ACCEPTED : Submission.Status.DUPLICATE;
  }

  private @Nullable String refusal(QueueKey key) {
    Lane lane = state.lanes.get(key.lane());
    if (!lane.open()) {
      return "lane " + lane.path() + " was removed, and takes no new tasks";
    }
    Holder holder = state.holder(key.lane());
    if (holder.waitingTasks() >= lane.maxWaitingOn(state.shard)) {
      return "lane " + lane.path() + " is at its limit of " + lane.maxWaiting() + " waiting tasks";
    }
    if (holder.queues.size() >= MAX_QUEUES_PER_LANE && !state.queuesByKey.containsKey(key)) {
      holder.queues.stream().filter(Backlog::empty).toList().forEach(this::shelve);
      if (holder.queues.size() >= MAX_QUEUES_PER_LANE) {
        return "lane "
            + lane.path()
            + " is at its limit of "
            + MAX_QUEUES_PER_LANE
            + " unfinished combinations of job, priority, slots and needs";
      }
    }
    return null;
  }

  private TaskQueue queue(QueueKey key) {
    TaskQueue queue = state.queuesByKey.get(key);
    if (queue != null) {
      return queue;
    }
    for (QueueRow row : shelved(key.lane(), key.job())) {
      if (row.key().equals(key)) {
        batch.delete(Rows.queue(key.lane(), key.job(), row.id()));
        return state.addQueue(row);
      }
    }
    return state.addQueue(QueueRow.empty(state.nextQueue++, key));
  }

  /** Those of one job, or of all if it is null. Past the most that are listed, only some. */
  List<QueueRow> shelved(int lane, @Nullable String job) {
    byte[] from = job == null ? Rows.queue(lane, "", Integer.MAX_VALUE) : Rows.queue(lane, job, 0);
    byte[] to = job == null ? Rows.afterQueuesOf(lane) : Rows.queue(lane, job, Integer.MAX_VALUE);
    flush.run();
    return batch
        .scan(
            from,
            to,
            job == null ? Tasks.MAX_JOBS_LISTED + 1 : Integer.MAX_VALUE,
            Integer.MAX_VALUE)
        .stream()
        .map(row -> Codec.PLAIN.decode(row.value(), QueueRow.class))
        .toList();
  }

  private static boolean empty(TaskQueue queue) {
    return queue.waiting() == 0 && queue.claims == 0 && queue.holds == 0;
  }

  private void shelve(TaskQueue queue) {
    batch.put(Rows.queue(queue.key().lane(), queue.key().job(), queue.id), queue.row());
    state.removeQueue(queue);
  }
}
