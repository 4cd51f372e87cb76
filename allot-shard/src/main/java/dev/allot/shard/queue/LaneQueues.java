package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.shard.model.QueueKey;
import dev.allot.task.Shape;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/**
 * A lane's open queues on one shard, indexed so that neither a start nor an admission scans them.
 */
public final class LaneQueues {
  private final SetMultimap<String, TaskQueue> byJob = LinkedHashMultimap.create(1, 1);
  private final Map<QueueKey, List<TaskQueue>> byKey = new HashMap<>();
  private final Map<Shape, OfShape> byShape = new LinkedHashMap<>();

  /** Those with no open task, the longest unused first. */
  private final SequencedSet<TaskQueue> idle = new LinkedHashSet<>();

  private final ParkedCounts parked = new ParkedCounts();

  private long waitingTasks;
  private long waitingSlots;
  private long waitingBytes;
  private long awaitingJobs;
  private long heapBytes;
  private long nextTurn;
  private Runnable onChange = () -> {};

  /** The waiting tasks that need the same of a peer. */
  public static final class OfShape {
    private final Shape shape;
    private final NavigableSet<TaskQueue> startable = new TreeSet<>(TaskQueue.ORDER);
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

    public long waitingSlots() {
      return waitingTasks * shape.slots();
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

  /** What the index last knew of a queue. */
  static final class Entry {
    private long waitingTasks;
    private long waitingBytes;
    private long startableTasks;
    private long awaitingJobs;
    private boolean idle;
    private long turn;

    /** The queues of its key, the oldest first. A restart closes a queue to new tasks. */
    private List<TaskQueue> alike = List.of();

    long turn() {
      return turn;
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

  /** How many of its waiting tasks wait for other jobs. */
  public long awaitingJobs() {
    return awaitingJobs + parked.awaitingJobs();
  }

  /** The stored size of the tasks that were never claimed. */
  public long waitingBytes() {
    return waitingBytes + parked.bytes();
  }

  /** What the queues themselves take, without their tasks. */
  public long heapBytes() {
    return heapBytes;
  }

  public @Nullable TaskQueue longestIdle() {
    return idle.isEmpty() ? null : idle.getFirst();
  }

  /** The caller then calls {@link #update}. */
  public void add(TaskQueue queue) {
    byJob.put(queue.key().job(), queue);
    queue.entry.alike = byKey.computeIfAbsent(queue.key(), _ -> new ArrayList<>(1));
    queue.entry.alike.add(queue);
    queue.entry.alike.sort(Comparator.comparingLong(each -> each.id));
    heapBytes += queue.key().heapBytes();
  }

  /** The queue must have no claims. */
  public void remove(TaskQueue queue) {
    index(queue, 0, 0, 0);
    byJob.remove(queue.key().job(), queue);
    queue.entry.alike.remove(queue);
    if (queue.entry.alike.isEmpty()) {
      byKey.remove(queue.key());
    }
    idle.remove(queue);
    heapBytes -= queue.key().heapBytes();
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
    onChange.run();
  }

  public void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Sends a queue that has had its turn behind the others of its priority, with all of its key. */
  public void served(TaskQueue queue) {
    for (TaskQueue each : queue.entry.alike) {
      if (each.entry.startableTasks > 0) {
        NavigableSet<TaskQueue> startable = requireNonNull(of(each.key().shape())).startable;
        startable.remove(each);
        each.entry.turn = nextTurn++;
        startable.add(each);
      }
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
      entry.turn = nextTurn++;
      group.startable.add(queue);
    } else if (startable == 0 && entry.startableTasks > 0) {
      group.startable.remove(queue);
    }
    entry.waitingTasks = waiting;
    entry.startableTasks = startable;
    if (group.waitingTasks == 0) {
      byShape.remove(group.shape);
    }
  }
}
