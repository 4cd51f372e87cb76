package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.QueueKey;
import dev.allot.task.Shape;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A lane's open queues on one shard, indexed so that neither a start nor an admission scans them.
 */
public final class LaneQueues {
  /**
   * Among tasks of one shape and priority, the job that runs the fewest goes first, and then the
   * one that has had the least time. Turns by starts would give the longest tasks all the slots.
   */
  public static final Comparator<TaskQueue> SHARE_ORDER =
      Comparator.comparingLong((TaskQueue queue) -> -(long) queue.priority())
          .thenComparingLong(queue -> queue.entry.account.running)
          .thenComparingDouble(queue -> queue.entry.account.hadMs)
          .thenComparingLong(queue -> queue.entry.turn())
          .thenComparingLong(queue -> queue.id);

  private final SetMultimap<String, TaskQueue> byJob = LinkedHashMultimap.create(1, 1);
  private final Map<QueueKey, Account> byKey = new HashMap<>();
  private final Map<Shape, OfShape> byShape = new LinkedHashMap<>();

  /** Those with no open task, the longest unused first. */
  private final SequencedSet<TaskQueue> idle = new LinkedHashSet<>();

  private final ParkedCounts parked = new ParkedCounts();

  private long waitingTasks;
  private long waitingSlots;
  private long waitingBytes;
  private long awaitingJobs;
  private int limitedQueues;
  private long heapBytes;
  private long nextTurn;
  private long moves;

  /** About the run time that a job has had if it was always busy. A new one starts from here. */
  private double evenMs;

  private int busyJobs;
  private Runnable onChange = () -> {};

  /** The waiting tasks that need the same of a peer. */
  public static final class OfShape {
    private final Shape shape;

    /** The first of each key, as a start would else move all of its queues. */
    private final NavigableSet<TaskQueue> startable = new TreeSet<>(SHARE_ORDER);

    private long waitingTasks;
    private long startableTasks;

    private OfShape(Shape shape) {
      this.shape = shape;
    }

    public Shape shape() {
      return shape;
    }

    public long waitingTasks() {
      return waitingTasks;
    }

    /** Leaves out those that are held back, or wait for other jobs or for their own job's limit. */
    public long startableTasks() {
      return startableTasks;
    }

    /** The queue whose turn it is; null if all are held back. */
    public @Nullable TaskQueue first() {
      return startable.isEmpty() ? null : startable.first();
    }
  }

  /** What the queues of one key run, and have run. A restart closes a queue to new tasks. */
  private static final class Account {
    final NavigableSet<TaskQueue> queues = new TreeSet<>(Comparator.comparingLong(each -> each.id));
    final NavigableSet<TaskQueue> startable = new TreeSet<>(SHARE_ORDER);

    long running;
    double hadMs;
    long countedAtMs;
    long turn;

    boolean busy() {
      return running > 0 || !startable.isEmpty();
    }
  }

  /** What the index last knew of a queue. */
  static final class Entry {
    private long waitingTasks;
    private long waitingBytes;
    private long startableTasks;
    private long awaitingJobs;
    private boolean idle;
    private boolean limited;
    private long running;
    private int place;
    private int priority;
    private Account account = new Account();

    long turn() {
      return account.turn;
    }
  }

  /** With those of its parked queues. */
  public long waitingTasks() {
    return waitingTasks + parked.tasks();
  }

  public long waitingSlots() {
    return waitingSlots;
  }

  public ParkedCounts parked() {
    return parked;
  }

  /** The shapes of which some task waits. It is a live view, which a grant may change. */
  public Collection<OfShape> shapes() {
    return byShape.values();
  }

  /** Null if no task of this shape waits. */
  public @Nullable OfShape of(Shape shape) {
    return byShape.get(shape);
  }

  public Collection<TaskQueue> all() {
    return byJob.values();
  }

  public Set<TaskQueue> ofJob(String job) {
    return byJob.get(job);
  }

  /**
   * The queue that a new task joins, or null if it needs a new one. A queue cannot reorder, so it
   * is a run of rising items. A limited job's tasks with no item, which come last, have their own.
   */
  public @Nullable TaskQueue queueFor(QueueKey key, long item, Predicate<TaskQueue> takesTasks) {
    Account account = byKey.get(key);
    for (TaskQueue queue : account == null ? List.<TaskQueue>of() : account.queues.reversed()) {
      if (!takesTasks.test(queue)) {
        continue;
      }
      if (queue.waiting() == 0 || queue.cancelling) {
        return queue;
      }
      if (key.maxRunning() == 0 || (queue.lastItem == Turn.NO_ITEM) == (item == Turn.NO_ITEM)) {
        return item >= queue.lastItem ? queue : null;
      }
    }
    return null;
  }

  /** How many of its waiting tasks wait for other jobs. */
  public long awaitingJobs() {
    return awaitingJobs + parked.awaitingJobs();
  }

  /** How many of its queues in memory have waiting tasks of limited jobs. */
  public int limitedQueues() {
    return limitedQueues;
  }

  /** The stored size of the tasks that were never claimed. */
  public long waitingBytes() {
    return waitingBytes + parked.bytes();
  }

  /** What the queues themselves take, without their tasks. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Rises whenever a queue comes, goes, or changes in a way that may have it or another parked. */
  public long moves() {
    return moves;
  }

  public @Nullable TaskQueue longestIdle() {
    return idle.isEmpty() ? null : idle.getFirst();
  }

  /** The longest idle come first. */
  public Iterable<TaskQueue> idle() {
    return idle;
  }

  /** The caller then calls {@link #update}. */
  public void add(TaskQueue queue) {
    byJob.put(queue.key().job(), queue);
    queue.entry.account = byKey.computeIfAbsent(queue.key(), _ -> new Account());
    queue.entry.account.queues.add(queue);
    heapBytes += queue.key().heapBytes();
    moves++;
  }

  /** The queue must have no claims. */
  public void remove(TaskQueue queue) {
    index(queue, 0, 0, 0);
    byJob.remove(queue.key().job(), queue);
    queue.entry.account.queues.remove(queue);
    if (queue.entry.account.queues.isEmpty()) {
      byKey.remove(queue.key());
    }
    idle.remove(queue);
    heapBytes -= queue.key().heapBytes();
    moves++;
  }

  /** Call it whenever a queue has changed. */
  public void update(TaskQueue queue) {
    Entry entry = queue.entry;
    index(queue, queue.waiting(), queue.startableTasks(), queue.waitingBytes());
    if (queue.idle()) {
      idle.addLast(queue);
    } else if (entry.idle) {
      idle.remove(queue);
    }
    entry.idle = queue.idle();
    int place =
        (queue.keptBack() ? 1 : 0)
            | (queue.inLine() ? 2 : 0)
            | (queue.claims + queue.holds > 0 ? 4 : 0)
            | (entry.idle ? 8 : 0);
    moves += place != entry.place || queue.priority() != entry.priority ? 1 : 0;
    entry.place = place;
    entry.priority = queue.priority();
    onChange.run();
  }

  public void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Sends a queue that has had its turn behind the others of its priority, with all of its key. */
  public void served(TaskQueue queue) {
    resort(queue, () -> queue.entry.account.turn = nextTurn++);
  }

  /** The running tasks of all the queues of its key. */
  public static long runningAlike(TaskQueue queue) {
    return queue.entry.account.running;
  }

  /** Call it when one of the queue's tasks may have started or ended. */
  public void countRunning(TaskQueue queue, long nowMs) {
    long more = queue.running - queue.entry.running;
    if (more == 0) {
      return;
    }
    queue.entry.running = queue.running;
    Account account = queue.entry.account;
    double ranMs = (double) account.running * (nowMs - account.countedAtMs);
    evenMs += ranMs / Math.max(1, busyJobs);
    resort(
        queue,
        () -> {
          account.hadMs += ranMs;
          account.countedAtMs = nowMs;
          account.running += more;
        });
  }

  /** The queue's key leaves its line while that by which it is sorted changes. */
  private void resort(TaskQueue queue, Runnable change) {
    Account account = queue.entry.account;
    OfShape group = of(queue.key().shape());
    if (!account.startable.isEmpty()) {
      requireNonNull(group).startable.remove(account.startable.first());
    }
    busyJobs -= account.busy() ? 1 : 0;
    change.run();
    busyJobs += account.busy() ? 1 : 0;
    if (!account.startable.isEmpty()) {
      requireNonNull(group).startable.add(account.startable.first());
    }
  }

  private void index(TaskQueue queue, long waiting, long startable, long bytes) {
    Entry entry = queue.entry;
    if (entry.waitingTasks != waiting || entry.startableTasks != startable) {
      updateShape(queue, entry, waiting, startable);
    }
    long awaiting =
        queue.awaitsJobs()
            ? waiting
            : queue.items == null ? 0 : Math.min(waiting, queue.items.awaitingTasks());
    boolean limited = waiting > 0 && queue.limit != null;
    limitedQueues += Boolean.compare(limited, entry.limited);
    entry.limited = limited;
    awaitingJobs += awaiting - entry.awaitingJobs;
    entry.awaitingJobs = awaiting;
    waitingBytes += bytes - entry.waitingBytes;
    entry.waitingBytes = bytes;
  }

  private void updateShape(TaskQueue queue, Entry entry, long waiting, long startable) {
    OfShape group = byShape.computeIfAbsent(queue.key().shape(), OfShape::new);
    long more = waiting - entry.waitingTasks;
    waitingTasks += more;
    waitingSlots += more * group.shape.slots();
    group.waitingTasks += more;
    group.startableTasks += startable - entry.startableTasks;
    if (startable > 0 && entry.startableTasks == 0) {
      if (entry.account.startable.isEmpty()) {
        entry.account.hadMs = Math.max(entry.account.hadMs, evenMs);
        entry.account.turn = nextTurn++;
      }
      resort(queue, () -> entry.account.startable.add(queue));
    } else if (startable == 0 && entry.startableTasks > 0) {
      resort(queue, () -> entry.account.startable.remove(queue));
    }
    entry.waitingTasks = waiting;
    entry.startableTasks = startable;
    if (group.waitingTasks == 0) {
      byShape.remove(group.shape);
    }
  }
}
