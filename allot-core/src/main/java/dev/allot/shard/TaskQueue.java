package dev.allot.shard;

import com.google.common.hash.Hashing;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Store;
import dev.allot.task.TaskRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tasks of one {@link QueueKey}, in order of arrival. Only its first few are ever on the heap. */
public final class TaskQueue {
  private static final int MAX_CACHED_BYTES = 64 << 10;
  private static final int ROWS_PER_LOAD = 256;

  final int id;
  final Holder holder;

  /** Tasks that were claimed once and wait again. They go first. */
  final Set<TaskRef> returned = new LinkedHashSet<>();

  /** While positive, its job is being cancelled and nothing in it starts. */
  int holds;

  int claims;
  long running;
  long usedAtMs;

  private final QueueKey key;
  private final Deque<OpenTask> front = new ArrayDeque<>();
  private int cachedBytes;
  private long cachedUpTo;
  private long head;
  private long tail;
  private long succeeded;
  private long failed;
  private long cancelled;
  private long lost;
  private long lastBlock;
  private @Nullable Long firstBlock;
  private long oldestMs;

  /** Its running count is left for the claims to restore. */
  TaskQueue(QueueRow row, Holder holder) {
    this.holder = holder;
    id = row.id();
    key = row.key();
    head = row.head();
    cachedUpTo = head;
    tail = row.tail();
    succeeded = row.succeeded();
    failed = row.failed();
    cancelled = row.cancelled();
    lost = row.lost();
    lastBlock = row.lastBlock();
    firstBlock = row.firstBlock();
  }

  public QueueKey key() {
    return key;
  }

  public long waiting() {
    return tail - running - succeeded - failed - cancelled - lost;
  }

  public boolean startable() {
    return holds == 0 && waiting() > 0;
  }

  /** Whether it goes before another queue of its lane: by priority, and then by age. */
  public boolean before(TaskQueue other) {
    return key.priority() != other.key.priority()
        ? key.priority() > other.key.priority()
        : oldestMs < other.oldestMs;
  }

  /** The next task's point on the placement ring. */
  public long ringPoint() {
    return Hashing.murmur3_128().hashLong((long) id << 40 ^ head).asLong();
  }

  long head() {
    return head;
  }

  QueueRow row() {
    return new QueueRow(
        id, key, head, tail, running, succeeded, failed, cancelled, lost, lastBlock, firstBlock);
  }

  TaskRef append(TaskRequest request, long nowMs, Batch batch) {
    if (waiting() == 0) {
      oldestMs = nowMs;
    }
    TaskRef ref = new TaskRef(id, tail++);
    byte[] row = batch.insert(Rows.task(ref), new TaskRow(request, nowMs, 0));
    if (cachedUpTo == ref.index() && cachedBytes < MAX_CACHED_BYTES) {
      cache(new OpenTask(ref, request, nowMs, row));
      cachedUpTo = tail;
    }
    return ref;
  }

  /**
   * Takes the first task that was never claimed. There must be one.
   *
   * @param flush appends the open batch, so that a scan sees its rows
   */
  OpenTask take(Batch batch, Runnable flush) {
    while (front.isEmpty()) {
      if (cachedUpTo == tail) {
        throw batch.rowMissing();
      }
      flush.run();
      load(batch);
    }
    OpenTask first = front.removeFirst();
    cachedBytes -= first.row().length;
    head = first.ref().index() + 1;
    oldestMs = first.acceptedAtMs();
    return first;
  }

  /** Forgets a task that was cancelled in its place. */
  void drop(TaskRef task) {
    if (task.index() >= head && task.index() < cachedUpTo) {
      front.removeIf(cached -> cached.ref().equals(task));
      cachedBytes = front.stream().mapToInt(cached -> cached.row().length).sum();
    }
  }

  void finished(Task.State state, long block) {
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

  private void load(Batch batch) {
    List<Store.Row> rows =
        batch.scan(
            Rows.task(new TaskRef(id, cachedUpTo)),
            Rows.task(new TaskRef(id, tail)),
            ROWS_PER_LOAD,
            MAX_CACHED_BYTES);
    cachedUpTo = rows.isEmpty() ? tail : Rows.numberOf(rows.getLast().key()) + 1;
    for (Store.Row row : rows) {
      OpenTask task = OpenTask.read(new TaskRef(id, Rows.numberOf(row.key())), row.value());
      if (task != null) {
        cache(task);
      }
    }
  }

  private void cache(OpenTask task) {
    front.add(task);
    cachedBytes += task.row().length;
  }
}
