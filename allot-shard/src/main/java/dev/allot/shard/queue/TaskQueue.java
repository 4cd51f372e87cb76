package dev.allot.shard.queue;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.shard.model.Gate;
import dev.allot.shard.model.ItemFront;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobNotes;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.QueueTimes;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.TaskSpec;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskRef;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tasks of one {@link QueueKey}, in order of arrival. Only its first few are ever on the heap. */
public final class TaskQueue {
  /** Within a lane, higher priorities go first, and the shapes of equal ones take turns. */
  public static final Comparator<TaskQueue> ORDER =
      Comparator.comparingLong((TaskQueue queue) -> -(long) queue.priority())
          .thenComparingLong(queue -> queue.entry.turn());

  /** One step passes over about this many tasks that were cancelled in their places. */
  private static final int MAX_SKIPPED = 500;

  /** Each is in the journal's snapshot, so a job that fails fast must not make ever more. */
  private static final int MAX_PAUSING = 1_000;

  /** Tasks that come later than this after the first are taken for a stream, and not one job. */
  private static final long SENT_WITHIN_MS = 5_000;

  /** All the tasks of a queue that waits by item are read in one turn. */
  private static final long MOST_BYTES_BY_ITEM = 1 << 20;

  private static final int MAX_BYTES_PEEKED = 2 << 10;

  public final long id;
  final LaneQueues.Entry entry = new LaneQueues.Entry();
  public final LanePart lanePart;

  /** Tasks that were claimed once and wait again. They go first. */
  public final Set<TaskRef> returned = new LinkedHashSet<>();

  /** Tasks that were claimed once, and are not yet due to be tried again. */
  public final Set<TaskRef> pausing = new LinkedHashSet<>();

  /** Null until a task of it fails. */
  public @Nullable FailingPeers failing;

  /** While positive, nothing in it starts. Change it through {@code ShardState.hold}. */
  public int holds;

  /** Whether it is held until its head has passed a long run of cancelled tasks. */
  public boolean skipping;

  /** See {@link QueueRow#cancelling}. */
  public boolean cancelling;

  private final @Nullable JobNotes notes;

  /** Change it through {@code ShardState.decide}, once it is decided. */
  public Gate gate;

  /** Change it through {@code ShardState.control}. */
  public JobControl control;

  /** Change it through {@code ShardState.begin}. */
  public boolean begun;

  /** Null unless it has a {@link #maxRunning}. */
  public @Nullable JobLimit limit;

  /**
   * Null unless its tasks each wait for an item of another job. It then stands in for the front.
   */
  public final @Nullable ItemFront items;

  /** Those of its first tasks that were never claimed. */
  public final WaitingItems waitingItems = new WaitingItems();

  /** See {@link QueueRow#watched}. */
  public boolean watched;

  /** See {@link QueueRow#lastFailureBlock}. */
  public @Nullable Long lastFailureBlock;

  /** See {@link QueueRow#placeInLine}. */
  public @Nullable Long placeInLine;

  /** Its claims whose tasks have their results, though they may still run. */
  public int stopping;

  /** Whether this owner has told its job's home of a start, and of a failure. */
  public boolean toldStart;

  public boolean toldFailure;

  public int claims;
  public long running;
  public long usedAtMs;

  /** The item of its last task. One that is not known counts as the highest. */
  long lastItem = Turn.NO_ITEM;

  private final QueueKey key;
  private final ShardBatch batch;
  private final CommonParts parts;
  private final QueueFront front;
  private final RecentWork recent = new RecentWork();
  private @Nullable OpenTask peeked;
  private QueueTimes times;
  private long appendedAtMs;
  private long waitingBytes;
  private long succeeded;
  private long failed;
  private long cancelled;
  private long lost;
  private long skipped;
  private long lastBlock;
  private @Nullable Long firstBlock;

  /** Its running count is left for the claims to restore. */
  public TaskQueue(QueueRow row, LanePart lanePart, TaskCache cache) {
    this.lanePart = lanePart;
    id = row.id();
    key = row.key();
    batch = cache.batch;
    parts = cache.parts;
    front = new QueueFront(row, cache);
    waitingBytes = row.waitingBytes();
    succeeded = row.succeeded();
    failed = row.failed();
    cancelled = row.cancelled();
    lost = row.lost();
    skipped = row.skipped();
    lastBlock = row.lastBlock();
    firstBlock = row.firstBlock();
    cancelling = row.cancelling();
    times = row.times();
    notes = row.notes();
    gate = row.gate();
    control = requireNonNullElse(row.control(), JobControl.NONE);
    begun = row.begun();
    watched = row.watched();
    lastFailureBlock = row.lastFailureBlock();
    placeInLine = row.placeInLine();
    items =
        key.after().stream().anyMatch(on -> on.kind() == WaitKind.EACH)
            ? new ItemFront(row.items())
            : null;
  }

  public LanePart lanePart() {
    return lanePart;
  }

  public QueueKey key() {
    return key;
  }

  public JobRef job() {
    return key.jobIn(lanePart.serial);
  }

  public long unfinished() {
    return front.tail() - succeeded - failed - cancelled - lost;
  }

  public long waiting() {
    return unfinished() - running;
  }

  public boolean startable() {
    return startableTasks() > 0;
  }

  /** Whether it waits only for its turn, or for a permit that it gives up if it is parked. */
  public boolean inLine() {
    return startable() || (ready() > 0 && claims == 0 && !staysInMemory());
  }

  private boolean staysInMemory() {
    return limit != null && limit.staysInMemory();
  }

  /** How many of its tasks could start now, given slots. */
  public long startableTasks() {
    return limit == null ? ready() : Math.min(ready(), limit.spareFor(this));
  }

  /** How many could, but for their job's limit. */
  public long ready() {
    long due =
        items == null ? waiting() - pausing.size() : (long) items.readyTasks() + returned.size();
    return holds == 0 && open() && due > 0 && pausing.size() < MAX_PAUSING ? due : 0;
  }

  /** Whether it waits for no other job, no user and no time. */
  boolean open() {
    return (gate.decided() ? gate.open() : !awaitsJobs()) && !held() && !early();
  }

  public boolean awaitsJobs() {
    return (!key.after().isEmpty() || gate.metBeforeEra() != null) && !gate.decided();
  }

  public int priority() {
    return control.priorityOf(key);
  }

  /** Its job's limit, or 0. */
  public int maxRunning() {
    return control.maxRunningOf(key);
  }

  /** Whether a user holds it. */
  public boolean held() {
    return control.holds(key);
  }

  /** Whether it waits for its begin time. */
  public boolean early() {
    return key.beginAtMs() > 0 && !begun;
  }

  /** Whether its tasks wait for something that they, or a user, have asked for. */
  public boolean keptBack() {
    return awaitsJobs()
        || held()
        || early()
        || (items != null && items.anyAwaits() && items.readyTasks() == 0);
  }

  public boolean awaitsItem(long index) {
    return items != null && items.awaits(index);
  }

  public boolean mustAskForItems() {
    return items != null
        && (gate.open() || (items.early && awaitsJobs()))
        && !items.asked
        && (items.anyAwaits() || items.anyInDoubt());
  }

  /** Puts a task that was claimed once in line, unless it {@link #awaitsItem} again. */
  public void takeBack(TaskRef task) {
    returned.remove(task);
    pausing.remove(task);
    (awaitsItem(task.index()) ? pausing : returned).add(task);
  }

  /** Whether a task that was claimed once waits again. */
  public boolean hasBack(TaskRef task) {
    return returned.contains(task) || pausing.contains(task);
  }

  /** Whether later tasks of its kind need a new queue. */
  public boolean full() {
    return items != null
        && (front.tail() >= ItemFront.MOST_TASKS || waitingBytes >= MOST_BYTES_BY_ITEM);
  }

  /** Reads a task that must have no result yet. */
  public OpenTask load(long index) {
    return parts.load(new TaskRef(id, index));
  }

  /** Whether they may ever have. Such a wait says nothing of the pool. */
  public boolean mayHaveBeenKeptBack() {
    return !key.after().isEmpty() || key.beginAtMs() > 0 || control.releasedIn() > 0;
  }

  /** Whether it goes before another startable queue of its lane. */
  public boolean before(TaskQueue other) {
    return LaneQueues.SHARE_ORDER.compare(this, other) < 0;
  }

  /** The task that a grant would take. The queue must be startable. Null if the disk has failed. */
  public @Nullable OpenTask peek() {
    return batch.unlessLost(this::next);
  }

  /** At most so many of the next tasks that were never claimed. It reads few rows for them. */
  public List<OpenTask> firstUnclaimed(int most) {
    return skipping
        ? List.of()
        : requireNonNullElse(batch.unlessLost(() -> front.firstFew(most)), List.of());
  }

  /**
   * The unclaimed tasks among so many rows after this one, which may lie beyond those on the heap.
   */
  List<OpenTask> unclaimedAfter(TaskRef task, int rows) {
    Supplier<@Nullable List<OpenTask>> read =
        () ->
            LongStream.range(task.index() + 1, front.tail())
                .limit(rows)
                .mapToObj(index -> new TaskRef(id, index))
                .flatMap(
                    ref ->
                        Stream.ofNullable(batch.read(RowKeys.task(ref)))
                            .map(row -> parts.read(ref, row)))
                .filter(Objects::nonNull)
                .toList();
    return requireNonNullElse(batch.unlessLost(read), List.of());
  }

  public FailingPeers failingPeers() {
    failing = failing == null ? new FailingPeers() : failing;
    return failing;
  }

  public long head() {
    return front.head();
  }

  public long tail() {
    return front.tail();
  }

  public long waitingBytes() {
    return waitingBytes;
  }

  public boolean idle() {
    return waiting() == 0 && claims == 0 && holds == 0;
  }

  /** Whether it has waiting tasks, and all that is known of them is in its row and on the disk. */
  public boolean still() {
    return waiting() > 0
        && claims == 0
        && holds == 0
        && !cancelling
        && front.appended()
        && !staysInMemory()
        && !mustAskForItems();
  }

  public void dropCache() {
    front.evict();
  }

  public QueueRow row() {
    return new QueueRow(
        id,
        key,
        head(),
        front.tail(),
        running,
        succeeded,
        failed,
        cancelled,
        lost,
        lastBlock,
        firstBlock,
        waitingBytes,
        cancelling,
        times,
        notes,
        gate,
        skipped,
        held() ? waiting() : 0,
        control.orNull(),
        begun,
        items == null ? null : items.row(),
        watched,
        lastFailureBlock,
        placeInLine);
  }

  public TaskRef append(TaskSpec spec, long nowMs) {
    if (front.tail() == 0) {
      times = QueueTimes.beginning(nowMs);
    }
    appendedAtMs = nowMs;
    lastItem = Turn.itemOf(spec);
    if (limit != null && lastItem != Turn.NO_ITEM) {
      limit.gainedItem();
    }
    OpenTask task = front.append(spec, nowMs);
    waitingBytes += task.storedBytes();
    if (items != null) {
      items.add(task.ref().index());
      front.evict();
    } else {
      waitingItems.offer(task.ref().index(), task.ref().index(), task.spec(), head());
    }
    return task.ref();
  }

  /** There must be a waiting task. One that was returned stays so until its claim changes. */
  public OpenTask take() {
    if (!returned.isEmpty() || waiting() == pausing.size()) {
      return next();
    }
    OpenTask task = items == null ? front.removeFirst() : next();
    if (items != null) {
      drop(task.ref());
    }
    leave(task);
    return task;
  }

  /** Stops counting the bytes of a task that was never claimed. Format 1 did not count them in. */
  public void leave(OpenTask task) {
    waitingBytes = Math.max(0, waitingBytes - task.storedBytes());
    waitingItems.left(task);
    if (limit != null) {
      limit.left(this, task.ref());
    }
  }

  /** Forgets a task that was cancelled in its place. */
  public void drop(TaskRef task) {
    if (limit != null) {
      limit.left(this, task);
    }
    if (items == null) {
      front.drop(task);
    } else {
      items.remove(task.index());
      peeked = null;
    }
  }

  /** Does a bounded part of finding the next task, and answers whether the rest is quick. */
  public boolean seek() {
    long cancelledInPlace = front.tail() - head() - (waiting() - returned.size() - pausing.size());
    return items != null || cancelledInPlace <= MAX_SKIPPED || front.skipCancelled(MAX_SKIPPED);
  }

  /** Call it besides {@link #finished}. */
  public void countSkipped() {
    skipped++;
  }

  public void finished(Task.State state, long block) {
    switch (state) {
      case SUCCEEDED -> succeeded++;
      case FAILED -> failed++;
      case CANCELLED -> cancelled++;
      case LOST -> lost++;
      case WAITING, RUNNING -> throw new IllegalArgumentException(state + " is not final");
    }
    if (lastBlock == 0) {
      firstBlock = block;
    }
    lastBlock = block;
  }

  /** See {@link QueueTimes#finished}. */
  public void timed(long nowMs, long chargeMs, long workMs) {
    times = times.finished(nowMs, chargeMs, workMs);
    recent.add(workMs, nowMs);
  }

  public QueueWork work(double speed, List<Long> doneMs, double laneDue, long nowMs) {
    boolean stream = appendedAtMs - times.acceptedAtMs() > SENT_WITHIN_MS;
    return new QueueWork(
        key.under(control),
        cancelling ? 0 : waiting(),
        keptBack() || (items != null && items.anyAwaits()),
        times.acceptedAtMs() == 0 ? 0 : succeeded + failed,
        times,
        stream ? Math.max(0, nowMs - appendedAtMs) : -1,
        speed,
        recent.tasks(nowMs),
        doneMs,
        laneDue);
  }

  private OpenTask next() {
    Set<TaskRef> first = returned.isEmpty() && waiting() == pausing.size() ? pausing : returned;
    if (!first.isEmpty()) {
      return peekAt(first.iterator().next());
    }
    if (items == null) {
      return front.first();
    }
    return peekAt(new TaskRef(id, items.first()));
  }

  /** The scheduler looks at the next task whenever it reports. */
  private OpenTask peekAt(TaskRef task) {
    OpenTask open = peeked != null && peeked.ref().equals(task) ? peeked : parts.load(task);
    peeked = items != null || open.bytes() <= MAX_BYTES_PEEKED ? open : null;
    return open;
  }
}
