package dev.allot.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.allot.api.AuditAction;
import dev.allot.api.Explanation;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.Times;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.cleanup.Retirement;
import dev.allot.shard.job.Gates;
import dev.allot.shard.job.Singletons;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.LaneKey;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.queue.Unfinished;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardBacklog;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.CommitWindow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import dev.allot.view.Amendment;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks tasks up and cancels them, one at a time or by job. Answers come once they are committed.
 */
public final class Tasks {

  private final ShardState state;
  private final ShardBatch batch;
  private final ShardBacklog backlog;
  private final CommitWindow window;
  private final Parking parking;
  private final ShardJobs jobs;
  private final Cancellations cancellations;
  private final Retirement retirement;

  private final Results results;
  private final Loop loop;

  /** By lane, the calls that wait for the disk, or behind one that does. */
  private final ListMultimap<Integer, Arrival> unread = ArrayListMultimap.create();

  private long committedUnderLaneVersion = -1;

  private record Arrival(List<NewTask> tasks, Consumer<@Nullable List<Admitted>> reply) {}

  Tasks(
      ShardState state,
      ShardBatch batch,
      ShardBacklog backlog,
      JobRows rows,
      Parking parking,
      ShardJobs jobs,
      Cancellations cancellations,
      Results results,
      Loop loop) {
    this.state = state;
    this.batch = batch;
    this.backlog = backlog;
    this.parking = parking;
    this.jobs = jobs;
    this.cancellations = cancellations;
    this.results = results;
    this.loop = loop;
    window = new CommitWindow(batch);
    retirement = new Retirement(state, batch, rows, jobs.home.records, parking, cancellations);
  }

  public CommitWindow window() {
    return window;
  }

  public long waitingIn(int lane) {
    LanePart lanePart = state.laneParts.get(lane);
    return lanePart == null ? 0 : lanePart.waiting().waitingTasks();
  }

  public long resultsInTerm() {
    return state.resultsInTerm;
  }

  /**
   * Takes the tasks, whether or not the {@link #window} has room. Answers null if it has stored
   * none, as the shard is not writable or one of their lanes is about to be removed.
   */
  public void submit(List<NewTask> tasks, int cost, Consumer<@Nullable List<Admitted>> reply) {
    batch.guarded(
        () -> {
          long beganMicros = loop.nowMicros();
          boolean light = window.begin(cost);
          Consumer<@Nullable List<Admitted>> end =
              answers -> {
                window.end(cost, light, (loop.nowMicros() - beganMicros) / 1e3);
                reply.accept(answers);
              };
          int lane = tasks.getFirst().lane();
          unread.put(lane, new Arrival(tasks, end));
          if (unread.get(lane).size() == 1) {
            admitNext(lane);
          }
        });
  }

  private void admitNext(int lane) {
    Arrival next = unread.get(lane).getFirst();
    List<LaneKey> keys =
        Lists.transform(
            next.tasks, task -> new LaneKey(task.lane(), requireNonNull(task.spec().key())));
    List<JobRef> named =
        next.tasks.stream()
            .map(task -> task.jobIn(state.lanes))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    batch.cold.before(
        () -> readRowsOf(keys, named),
        () -> {
          unread.get(lane).removeFirst();
          if (unread.containsKey(lane)) {
            loop.inBulk(this, () -> batch.guarded(() -> admitNext(lane)));
          }
          if (batch.writable() && !anyLaneIsClosing(next.tasks)) {
            state.turns.meter(lane, "taking tasks", () -> admit(next));
          } else {
            next.reply.accept(null);
          }
        });
  }

  /** For a rehearsal. */
  public void readRowsOf(List<LaneKey> keys, List<JobRef> named) {
    batch.cold.forEach(keys, key -> batch.read(RowKeys.key(key.lane(), key.key())));
    jobs.readRowsOf(named);
  }

  /** For a rehearsal. */
  public void readRowsOf(TaskRef ref) {
    byte[] row = batch.read(RowKeys.task(ref));
    if (row != null && state.cache.parts.read(ref, row) == null) {
      batch.read(RowKeys.results(Codec.PLAIN.decode(row, TaskRow.class).resultBlock()));
    } else if (row != null) {
      state.queueOf(ref);
    }
  }

  private void admit(Arrival arrival) {
    List<Admitted> answers = admit(NewTask.unpack(arrival.tasks));
    List<Integer> singletons =
        IntStream.range(0, answers.size())
            .filter(
                i ->
                    answers.get(i).task() != null
                        && answers.get(i).status() != Submission.Status.CONFLICT
                        && Singletons.lineOf(arrival.tasks.get(i).after()) != null)
            .boxed()
            .toList();
    if (singletons.isEmpty()) {
      batch.afterCommit(() -> arrival.reply.accept(answers));
      return;
    }
    // One that is sent after this answer must not get its place in line first.
    jobs.singletons.whenInLine(
        Lists.transform(singletons, i -> requireNonNull(answers.get(i).task())),
        inLine -> {
          if (!inLine) {
            singletons.forEach(
                i ->
                    answers.set(
                        i, Admitted.NOT_IN_LINE.with(requireNonNull(answers.get(i).tally()))));
          }
          batch.afterCommit(() -> arrival.reply.accept(answers));
        });
  }

  /** Tasks that the job's record has not counted, or has lost count of, show damage. */
  private List<Admitted> admit(List<NewTask> tasks) {
    long wallMs = loop.wallMs();
    Map<JobRef, Boolean> damaged = new HashMap<>();
    Map<JobRef, Boolean> unrecorded = new HashMap<>();
    List<Admitted> answers = new ArrayList<>(tasks.size());
    for (NewTask task : tasks) {
      JobRef job = task.jobIn(state.lanes);
      if (job != null) {
        if (task.control() != null && !damaged.containsKey(job)) {
          jobs.controls.apply(job, task.control());
        }
        damaged.computeIfAbsent(job, _ -> jobs.reports.lacks(job, task.tasksKnown()));
      }
      long acceptedBefore = state.acceptedInTerm;
      long nextQueueBefore = state.nextQueue;
      Admitted answer =
          job != null && unrecorded.computeIfAbsent(job, jobs::hasLostOpening)
              ? Admitted.UNRECORDED
              : backlog.admit(task, wallMs);
      answers.add(answer);
      if (state.acceptedInTerm > acceptedBefore) {
        TaskQueue queue = state.queueOf(requireNonNull(answer.task()));
        if (state.nextQueue > nextQueueBefore) {
          jobs.opened(queue);
        }
        jobs.gates.joined(queue);
      } else if (job != null && answer.status() == Submission.Status.DUPLICATE) {
        damaged.merge(job, answer.jobId() != job.id(), Boolean::logicalOr);
      }
    }
    jobs.gates.endOfCall();
    Map<JobRef, JobTally> tallies = new HashMap<>();
    for (int i = 0; i < tasks.size() && !damaged.isEmpty(); i++) {
      JobRef job = tasks.get(i).jobIn(state.lanes);
      if (job != null && !answers.get(i).equals(Admitted.MOVED)) {
        JobTally tally =
            tallies.computeIfAbsent(
                job, _ -> jobs.reports.tallyOf(job, requireNonNull(damaged.get(job))));
        answers.set(i, answers.get(i).with(tally));
      }
    }
    return answers;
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

  /**
   * Answers once the task has a result, or else once it is sure to get one and has had a moment.
   */
  public void cancel(TaskRef ref, AuditStamp stamp, Consumer<@Nullable Task> reply) {
    batch.whenThereIsRoom(reply, () -> cancelNow(ref, stamp, reply));
  }

  private void noteCancel(String id, @Nullable String job, int laneId, AuditStamp stamp) {
    String detail = job == null ? "" : "of job " + job;
    jobs.auditRows.add(stamp, AuditAction.TASK_CANCEL, laneId, id, detail);
    if (state.lanes.has(laneId)) {
      Lane lane = state.lanes.get(laneId);
      List<Integer> shards = lane.shards();
      int next = shards.get((shards.indexOf(state.shard) + 1) % shards.size());
      if (next != state.shard) {
        jobs.mail.post(
            next,
            new Letter.TaskCancelled(
                AuditRecord.of(stamp, AuditAction.TASK_CANCEL, lane, id, detail)));
      }
    }
  }

  private void cancelNow(TaskRef ref, AuditStamp stamp, Consumer<@Nullable Task> reply) {
    Task task = find(ref);
    if (task != null && task.result() == null) {
      new Watcher(ref, Cancellations.WORKER_PATIENCE_MS, reply).watch();
      parking.load(ref.queue());
      Claim claim = state.claims.get(ref);
      boolean claimed = claim != null && claim.state() != Claim.State.WAITING;
      if (!(claimed ? requireNonNull(claim).stopAsked() : state.queueOf(ref).cancelling)) {
        noteCancel(task.id(), task.job(), state.queueOf(ref).key().lane(), stamp);
      }
      cancellations.cancel(backlog.load(ref));
    } else {
      batch.afterCommit(() -> reply.accept(task));
    }
  }

  /**
   * Answers with the places of the keys that may have been accepted. Of the others, it never takes
   * one that its present tree of lanes refuses or sends elsewhere.
   */
  public void findKeys(List<LaneKey> keys, Consumer<List<Integer>> reply) {
    List<Integer> places =
        IntStream.range(0, keys.size())
            .filter(i -> batch.read(RowKeys.key(keys.get(i).lane(), keys.get(i).key())) != null)
            .boxed()
            .toList();
    long version = state.lanes.version();
    // One commit under this tree fences earlier owners, and later ones have a later view.
    if (version == committedUnderLaneVersion && batch.writable()) {
      reply.accept(places);
      return;
    }
    batch.afterCommit(
        () -> {
          committedUnderLaneVersion = version;
          reply.accept(places);
        });
  }

  /** Answers with the places of the keys that were accepted with other digests or accounts. */
  public void compareKeys(
      List<LaneKey> keys,
      List<Long> digests,
      List<String> accounts,
      Consumer<List<Integer>> reply) {
    List<Integer> places = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      KeyRow known = batch.get(RowKeys.key(keys.get(i).lane(), keys.get(i).key()), KeyRow.class);
      if (known != null && !known.matches(digests.get(i), accounts.get(i))) {
        places.add(i);
      }
    }
    batch.afterCommit(() -> reply.accept(places));
  }

  /** Runs {@code then} as {@link Cancellations#cancelJob} does, also for the parked queues. */
  public void cancelJob(int lane, String job, @Nullable Integer pagingMs, Runnable then) {
    cancelPages(lane, job, pagingMs == null ? Long.MAX_VALUE : loop.nowMs() + pagingMs, then);
  }

  private void cancelPages(int lane, String job, long untilMs, Runnable then) {
    // A sweep would give a retired lane a part here again.
    LanePart lanePart = state.laneParts.get(lane);
    if (lanePart == null) {
      then.run();
    } else {
      boolean goesOn = parking.loadSome(lanePart, job) && loop.nowMs() < untilMs;
      cancellations.cancelJob(
          lane, job, goesOn ? () -> cancelPages(lane, job, untilMs, then) : then);
    }
  }

  /** See {@link WaitingCancel}. */
  public void cancelWaiting(
      JobRef name, @Nullable List<TaskRef> only, AuditStamp stamp, Consumer<Boolean> then) {
    new WaitingCancel(
            state, batch, parking, name, only, task -> cancelIfWaiting(task, name, stamp), then)
        .step();
  }

  private int cancelIfWaiting(TaskRef ref, JobRef name, AuditStamp stamp) {
    byte[] row = batch.read(RowKeys.task(ref));
    OpenTask open = row == null ? null : state.cache.parts.read(ref, row);
    Claim claim = state.claims.get(ref);
    if (open == null
        || (claim != null && claim.state() != Claim.State.WAITING)
        || !state.queueOf(ref).job().name().equals(name)) {
      return 0;
    }
    parking.load(ref.queue());
    // Each has an entry of its own, by which a shard that has gone back in time cancels it again.
    String id = new TaskId(state.shard, ref).toString();
    long entry = Hashing.murmur3_128().hashUnencodedChars(stamp.id() + " " + id).asLong() >>> 2;
    noteCancel(id, name.job(), name.lane(), new AuditStamp(stamp.by(), stamp.atMs(), entry));
    long recorded = results.bytesRecorded();
    cancellations.cancel(open);
    return open.row().length + (int) (results.bytesRecorded() - recorded);
  }

  /** The jobs that a task still waits for. */
  public List<JobRef> awaitedBy(TaskRef task) {
    return Gates.awaitedBy(state.queueOf(task).row()).stream()
        .filter(on -> on.kind() != WaitKind.TURN)
        .map(Dependency::ref)
        .toList();
  }

  void resumeCancels() {
    cancellations.resume();
  }

  /** See {@link Retirement#retire}. */
  public void retire(List<Integer> lanes, Consumer<List<Integer>> reply) {
    retirement.retire(lanes, reply);
  }

  /** Whether one of the tasks' lanes is about to be removed, as it was found to be empty. */
  private boolean anyLaneIsClosing(List<NewTask> tasks) {
    return state.closings.any() && tasks.stream().anyMatch(task -> state.closings.has(task.lane()));
  }

  /** See {@link Closings#overdue}. */
  public Optional<Amendment> overdueClosing() {
    return state.closings.overdue();
  }

  public void countUnfinished(
      List<Integer> lanes, @Nullable Long closingAt, Consumer<List<Unfinished>> reply) {
    if (closingAt != null) {
      state.closings.add(lanes, closingAt);
      batch.use();
    }
    List<Unfinished> counts =
        lanes.stream()
            .map(state.laneParts::get)
            .filter(Objects::nonNull)
            .map(lanePart -> Unfinished.of(lanePart, state.level))
            .filter(count -> count.waiting() + count.running() > 0)
            .toList();
    batch.afterCommit(() -> reply.accept(counts));
  }

  /** Answers with the id of the task's lane, or with null if there is no such task. */
  public void findLane(TaskRef ref, Consumer<@Nullable Integer> reply) {
    byte[] row = batch.read(RowKeys.task(ref));
    Integer lane = row == null ? null : laneOf(ref, row);
    batch.afterCommit(() -> reply.accept(lane));
  }

  private int laneOf(TaskRef ref, byte[] row) {
    return state.cache.parts.read(ref, row) != null
        ? state.queueOf(ref).key().lane()
        : results.laneOf(ref, Codec.PLAIN.decode(row, TaskRow.class).resultBlock());
  }

  /** The queue of a task that waits. */
  public TaskQueue queueOf(TaskRef task) {
    return state.queueOf(task);
  }

  /**
   * Gives the scheduler's reason, unless a cancel or the task's job has the last word. What must be
   * mended for it ever to start comes before its job's limit.
   */
  public Explanation explainUnfinished(TaskRef task, Explanation scheduled) {
    Claim claim = state.claims.get(task);
    if (claim != null && claim.state() != Claim.State.WAITING) {
      return !claim.stopAsked()
          ? scheduled
          : new Explanation(
              Explanation.Cause.RUNNING,
              "It has been cancelled, and ends within its grace period.");
    }
    TaskQueue queue = state.queueOf(task);
    if (queue.held() && !queue.cancelling) {
      return new Explanation(
          Explanation.Cause.HELD,
          "Job %s is held. `allot job release` lets it start.".formatted(queue.key().job()));
    }
    if (queue.early() && !queue.cancelling) {
      long atMs = queue.key().beginAtMs();
      return new Explanation(
          Explanation.Cause.BEGIN_TIME,
          "It may not begin before %s UTC, which is in %s."
              .formatted(
                  LocalDateTime.ofEpochSecond(atMs / 1000, 0, ZoneOffset.UTC),
                  Times.roughly(atMs - loop.wallMs())));
    }
    if (queue.awaitsJobs()) {
      return new Explanation(Explanation.Cause.AFTER_JOB, jobs.gates.explain(queue));
    }
    if (queue.gate.failure() != null) {
      return new Explanation(
          Explanation.Cause.AFTER_JOB, "It is being cancelled: " + queue.gate.failure() + ".");
    }
    if (queue.awaitsItem(task.index())) {
      return new Explanation(Explanation.Cause.AFTER_JOB, jobs.items.explain(queue, task.index()));
    }
    if (scheduled.cause() == Explanation.Cause.NO_ROOM
        && (queue.limit == null || queue.limit.spareFor(queue) > 0)
        && queue.failing != null
        && queue.failing.avoidsAny(loop.nowMs())) {
      return new Explanation(
          Explanation.Cause.NO_ROOM,
          "It avoids a peer on which tasks like it have just failed, and no other has room. That peer is tried again within ten minutes.");
    }
    if (queue.limit == null
        || queue.limit.spareFor(queue) > 0
        || scheduled.cause() == Explanation.Cause.PAUSED
        || scheduled.cause() == Explanation.Cause.NO_ELIGIBLE_PEER) {
      return scheduled;
    }
    if (queue.limit.lacksItem) {
      return new Explanation(
          Explanation.Cause.JOB_LIMIT,
          "Job %s starts its items in order, and lacks the next. Send that again, or go on without it by `allot job close`."
              .formatted(queue.key().job()));
    }
    return new Explanation(
        Explanation.Cause.JOB_LIMIT,
        (queue.maxRunning() == 1
                ? "Job %s runs at most %d task at once, and it is the turn of another."
                : "Job %s runs at most %d tasks at once, and it is the turn of others.")
            .formatted(queue.key().job(), queue.maxRunning()));
  }

  /** About how many of its lane's tasks on this shard start before a task that waits. */
  public long tasksAhead(TaskRef task) {
    TaskQueue queue = state.queueOf(task);
    long ahead = Math.clamp(task.index() - queue.head(), 0, queue.waiting() - 1);
    long turns = ahead;
    if (!state.queues.containsKey(queue.id)) {
      ahead += queue.lanePart.waiting().parked().startableTasks(queue.key().shape()) / 2;
    }
    for (TaskQueue other : queue.lanePart.waiting().all()) {
      if (other.priority() > queue.priority()) {
        ahead += other.startableTasks();
      } else if (other.priority() == queue.priority() && !other.equals(queue)) {
        ahead += Math.min(other.startableTasks(), turns + (other.before(queue) ? 1 : 0));
      }
    }
    return ahead;
  }

  /** What the shard knows of a task now, committed or not. */
  public @Nullable Task find(TaskRef ref) {
    byte[] row = batch.read(RowKeys.task(ref));
    return row == null ? null : describe(ref, row);
  }

  public Task describe(TaskRef ref, byte[] row) {
    OpenTask open = state.cache.parts.read(ref, row);
    if (open == null) {
      return results.find(ref, Codec.PLAIN.decode(row, TaskRow.class).resultBlock());
    }
    Claim claim = requireNonNullElse(state.claims.get(ref), Claim.first(ref));
    Task.State taskState =
        claim.state() == Claim.State.WAITING ? Task.State.WAITING : Task.State.RUNNING;
    return results.describe(open, taskState, claim, null);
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
