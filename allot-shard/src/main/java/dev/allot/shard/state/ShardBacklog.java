package dev.allot.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.allot.api.Submission;
import dev.allot.lane.Lane;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.JobLimits;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.LaneQueues;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes tasks in, once for each key, and keeps the queues that hold them. */
public final class ShardBacklog {

  /** Each shape that waits is looked at for every start. */
  private static final int MAX_SHAPES_PER_LANE = 100;

  private static final int FEW_QUEUES = 8;

  // A lane's limit on waiting tasks is also one on their size.
  private static final long BYTES_PER_WAITING_TASK = 1 << 10;
  private static final long LEAST_WAITING_BYTES = 1 << 30;

  private static final long SHELVE_AFTER_MS = 30_000;
  private static final int MAX_SHELVED_PER_TICK = 200;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;

  public ShardBacklog(ShardState state, ShardBatch batch, JobRows jobs) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
  }

  public Admitted admit(NewTask task, long nowMs) {
    TaskSpec spec = task.spec();
    byte[] keyRow = RowKeys.key(task.lane(), requireNonNull(spec.key()));
    long digest = task.digest();
    KeyRow known = batch.get(keyRow, KeyRow.class);
    if (known != null) {
      Submission.Status status = statusOfRepeat(known, digest, task);
      return new Admitted(
          status,
          known.task(),
          null,
          known.jobId(),
          null,
          state.level >= 8 ? known.origin() : null);
    }
    Lane lane = state.lanes.get(task.lane());
    if (lane.open() && lane.shardOf(spec.key()) != state.shard) {
      return Admitted.MOVED;
    }
    QueueKey key = QueueKey.of(task);
    TaskQueue queue = queueFor(key, spec);
    String refusal =
        task.refusalIfNew() != null ? task.refusalIfNew().message() : refusal(task, key, queue);
    if (refusal != null) {
      return Admitted.refused(refusal);
    }
    if (queue == null || queue.full()) {

      queue = state.addQueue(QueueRow.empty(state.nextQueue++, key));
    }
    state.cache.parts.useLevel(state.level);
    TaskRef ref = queue.append(spec, nowMs);
    batch.insert(
        keyRow, new KeyRow(ref, digest, task.origin(), spec.accountOrNone(), 0, task.jobId()));
    state.changed(queue);
    state.acceptedInTerm++;
    return new Admitted(Submission.Status.ACCEPTED, ref, null, task.jobId(), null, null);
  }

  private @Nullable TaskQueue queueFor(QueueKey key, TaskSpec spec) {
    TaskQueue first = state.queuesByKey.get(key);
    return first == null
        ? null
        : first
            .lanePart
            .waiting()
            .queueFor(
                key,
                JobPermitReport.Turn.itemOf(spec),
                queue -> queue.id >= first.id && !queue.gate.decided());
  }

  /** Reads a task that must have no result yet. */
  public OpenTask load(TaskRef task) {
    return state.cache.parts.load(task);
  }

  /** Takes the next task of a startable queue, which has then had its turn. */
  public OpenTask take(TaskQueue queue) {
    OpenTask task = queue.take();
    queue.lanePart.waiting().served(queue);
    skipCancelled(queue);
    return task;
  }

  /** Holds a queue back for as many batches as it takes to find its next task. */
  public void skipCancelled(TaskQueue queue) {
    if (queue.skipping || queue.seek()) {
      return;
    }
    queue.skipping = true;
    state.hold(queue, 1);
    batch.afterCommit(
        () -> {
          queue.skipping = false;
          state.hold(queue, -1);
          state.changed(queue);
          batch.use();
          skipCancelled(queue);
        });
  }

  /** Moves some of the queues that have long been empty out of memory. */
  public void shelveIdleQueues(long retentionMs) {
    // Counts expire only from the shelf.
    long idleMs = Math.min(SHELVE_AFTER_MS, retentionMs / 2);
    List<TaskQueue> due = new ArrayList<>();
    for (LanePart lanePart : state.laneParts.values()) {
      for (TaskQueue queue : lanePart.waiting().idle()) {
        if (due.size() == MAX_SHELVED_PER_TICK || state.ageMs - queue.usedAtMs < idleMs) {
          break;
        }
        due.add(queue);
      }
    }
    if (!due.isEmpty()
        && batch.cold.inMemory(
            () -> batch.cold.forEach(due, queue -> batch.read(JobRows.shelfOf(queue.key()))))) {
      due.forEach(jobs::shelve);
    }
  }

  private static Submission.Status statusOfRepeat(KeyRow known, long digest, NewTask task) {
    if (!known.matches(digest, task.spec().accountOrNone())) {
      return Submission.Status.CONFLICT;
    }
    return known.origin() == task.origin()
        ? Submission.Status.ACCEPTED
        : Submission.Status.DUPLICATE;
  }

  private @Nullable String refusal(NewTask task, QueueKey key, @Nullable TaskQueue queue) {
    Lane lane = state.lanes.get(key.lane());
    if (!lane.open()) {
      return "lane " + lane.path() + " was removed, and takes no new tasks";
    }
    String fullDisk = batch.fullDisk();
    if (fullDisk != null) {
      return fullDisk + ", so it takes no new tasks";
    }
    if (queue != null && queue.cancelling) {
      return "job " + key.job() + " is still being cancelled; wait, or use another name";
    }
    JobControl control =
        queue != null ? queue.control : JobRows.control(batch, key.jobIn(lane.serial()));
    if (control.closed() != null) {
      return "job " + key.job() + " was cancelled, and takes no new task";
    }
    if (state.lanePart(key.lane()).waiting().waitingTasks() >= mostWaiting(lane, task)) {
      return mustMakeRoom(task, key.job()) ? null : Admitted.whyFull(lane);
    }
    String limit = limitReached(lane, key);
    if (limit == null
        && queue == null
        && control.maxRunningOf(key) > 0
        && hasTooManyQueues(task, key)) {
      limit = JobLimits.MOST_QUEUES + " among a shard's tasks with max_running";
    }
    return limit == null || mustMakeRoom(task, key.job())
        ? null
        : "lane " + lane.path() + " is at its limit of " + limit;
  }

  /** Below level 8 no gateway looks for room, so a shard with no part would never take its keys. */
  private long mostWaiting(Lane lane, NewTask task) {
    return Math.max(
        lane.maxWaitingOn(state.shard),
        requireNonNullElse(task.mostWaiting(), state.level < 8 ? 1L : 0L));
  }

  /** A lane that is full of tasks that wait for a job, or an item, must still take that. */
  private boolean mustMakeRoom(NewTask task, String job) {
    LaneQueues queues = state.lanePart(task.lane()).waiting();
    if (task.lacked() != null
        && queues.ofJob(job).stream()
            .allMatch(own -> own.waiting() == 0 || (own.limit != null && own.limit.lacksItem))) {
      return true;
    }
    // A singleton waits for its turn like those that fill the lane, so only one may come in.
    return task.waitsAreOver()
        && (task.spec().job().singleton() == null
            || queues.ofJob(job).stream().allMatch(own -> own.waiting() == 0))
        && queues.waitingTasks() > 0
        && queues.waitingTasks() == queues.awaitingJobs();
  }

  private @Nullable String limitReached(Lane lane, QueueKey key) {
    LaneQueues queues = state.lanePart(key.lane()).waiting();

    long maxBytes =
        Math.max(
            LEAST_WAITING_BYTES,
            LongMath.saturatedMultiply(lane.maxWaiting(), BYTES_PER_WAITING_TASK));
    if (queues.waitingBytes() >= maxBytes / lane.widthWith(state.shard)) {
      return (maxBytes >> 20) + " MiB of waiting tasks, which follows from its max_waiting";
    }
    if (queues.of(key.shape()) == null && hasTooManyShapes(queues, key.shape())) {
      return MAX_SHAPES_PER_LANE + " different sizes and needs among its waiting tasks";
    }

    return null;
  }

  /** Such queues stay in memory for their order. A job with only a few is always taken. */
  private boolean hasTooManyQueues(NewTask task, QueueKey key) {
    LaneQueues queues = state.lanePart(key.lane()).waiting();
    int most = JobLimits.MOST_QUEUES_PER_LANE;
    return (queues.limitedQueues() >= most && queues.ofJob(key.job()).size() >= FEW_QUEUES)
        || (task.tasksKnown() >= most && jobs.countQueuesOf(key.lane(), key.job()) >= most);
  }

  /** Accounts do not count, so that any number of people can share a lane. */
  private static boolean hasTooManyShapes(LaneQueues queues, Shape more) {
    Set<Shape> parked = queues.parked().lines().keySet();
    return queues.shapes().size() + parked.size() >= MAX_SHAPES_PER_LANE
        && !parked.contains(more)
        && Streams.concat(
                    Stream.of(more),
                    parked.stream(),
                    queues.shapes().stream().map(LaneQueues.OfShape::shape))
                .map(shape -> shape.as(null))
                .distinct()
                .count()
            > MAX_SHAPES_PER_LANE;
  }
}
