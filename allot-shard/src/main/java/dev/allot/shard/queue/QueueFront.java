package dev.allot.shard.queue;

import dev.allot.env.Store;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a queue's tasks that were never claimed, of which the first few are on the heap. */
final class QueueFront {
  private static final int ROWS_PER_LOAD = 256;

  /** A decoded task takes this much heap, and twice its row. */
  private static final int BYTES_PER_TASK = 450;

  private final long queue;
  private final TaskCache cache;
  private final ShardBatch batch;
  private final Deque<OpenTask> cached = new ArrayDeque<>(0);
  private int cachedBytes;
  private long cachedUpTo;
  private long head;
  private long tail;

  /** The batch that took the latest task, and the first index that it took. */
  private long lastBatch = -1;

  private long lastBatchFrom;

  QueueFront(QueueRow row, TaskCache cache) {
    this.cache = cache;
    batch = cache.batch;
    queue = row.id();
    head = row.head();
    cachedUpTo = head;
    tail = row.tail();
  }

  long head() {
    return head;
  }

  long tail() {
    return tail;
  }

  OpenTask append(TaskSpec spec, long nowMs) {
    if (lastBatch != batch.number()) {
      lastBatch = batch.number();
      lastBatchFrom = tail;
    }
    TaskRef ref = new TaskRef(queue, tail++);
    OpenTask task = cache.parts.insert(ref, spec, nowMs);
    if (cachedUpTo == ref.index() && hasRoom()) {
      cachedUpTo = tail;
      cache(task);
    }
    return task;
  }

  /** There must be one. */
  OpenTask first() {
    while (cached.isEmpty()) {
      if (cachedUpTo == tail) {
        throw batch.rowMissing();
      }
      load();
    }
    return cached.getFirst();
  }

  List<OpenTask> firstFew(int most) {
    if (cached.size() < most && cachedUpTo < tail && hasRoom()) {
      do {
        load();
      } while (cached.isEmpty() && cachedUpTo < tail);
    }
    return cached.stream().limit(most).toList();
  }

  OpenTask removeFirst() {
    OpenTask first = first();
    cached.removeFirst();
    head = first.ref().index() + 1;
    resize(cachedBytes - heapBytes(first, cached.peekFirst()));
    return first;
  }

  /** Moves the head past some cancelled tasks, and answers whether that was all of them. */
  boolean skipCancelled(int about) {
    for (long from = cachedUpTo; cached.isEmpty() && cachedUpTo < tail; load()) {
      if (cachedUpTo - from >= about) {
        return false;
      }
    }
    return true;
  }

  /** Forgets a task that was cancelled in its place. */
  void drop(TaskRef task) {
    if (task.index() >= head && task.index() < cachedUpTo) {
      cached.removeIf(each -> each.ref().equals(task));
      int bytes = 0;
      OpenTask before = null;
      for (OpenTask each : cached) {
        bytes += heapBytes(each, before);
        before = each;
      }
      resize(bytes);
    }
  }

  /** Whether a scan would see all its rows. */
  boolean appended() {
    return lastBatch != batch.number();
  }

  void evict() {
    head = cached.isEmpty() ? cachedUpTo : cached.getFirst().ref().index();
    cachedUpTo = head;
    cached.clear();
    resize(0);
  }

  private void load() {
    long appendedUpTo = lastBatch == batch.number() ? lastBatchFrom : tail;
    if (cachedUpTo >= appendedUpTo) {
      loadRow(cachedUpTo, batch.require(rowOf(cachedUpTo)));
    } else {
      int maxRows = Math.clamp(cache.bytesPerQueue() / BYTES_PER_TASK, 1, ROWS_PER_LOAD);
      int maxBytes = 1 + cache.bytesPerQueue() / 4;
      List<Store.Row> rows = batch.scan(rowOf(cachedUpTo), rowOf(appendedUpTo), maxRows, maxBytes);
      // Common parts may make a few rows fill the room.
      for (int i = 0; i < rows.size() && (i == 0 || cachedBytes < 2 * cache.bytesPerQueue()); i++) {
        loadRow(RowKeys.numberOf(rows.get(i).key()), batch.latest(rows.get(i)));
      }
      cachedUpTo = rows.isEmpty() ? appendedUpTo : cachedUpTo;
      if (cachedUpTo < appendedUpTo) {
        batch.cold.readAhead(
            List.of(new Store.Read(rowOf(cachedUpTo), rowOf(appendedUpTo), maxRows, maxBytes)));
      }
    }
    head = cached.isEmpty() ? cachedUpTo : cached.getFirst().ref().index();
  }

  private void loadRow(long index, byte @Nullable [] row) {
    cachedUpTo = index + 1;
    OpenTask task = row == null ? null : cache.parts.read(new TaskRef(queue, index), row);
    if (task != null) {
      cache(task);
    }
  }

  private byte[] rowOf(long index) {
    return RowKeys.task(new TaskRef(queue, index));
  }

  private boolean hasRoom() {
    return cached.isEmpty() || cachedBytes < cache.bytesPerQueue();
  }

  private void cache(OpenTask task) {
    int bytes = heapBytes(task, cached.peekLast());
    cached.add(task);
    resize(cachedBytes + bytes);
  }

  private void resize(int bytes) {
    int before = cachedBytes;
    cachedBytes = bytes;
    cache.resized(this, before, bytes);
  }

  /** What it takes beyond its neighbour, with which it may share its common part. */
  private static int heapBytes(OpenTask task, @Nullable OpenTask neighbour) {
    boolean shared =
        task.common() != null
            && neighbour != null
            && neighbour.common() != null
            && task.common().digest().equals(neighbour.common().digest());
    return BYTES_PER_TASK + 2 * (shared ? task.row().length : task.bytes());
  }
}
