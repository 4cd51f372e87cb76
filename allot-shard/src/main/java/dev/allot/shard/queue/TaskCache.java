package dev.allot.shard.queue;

import dev.allot.shard.store.ShardBatch;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the memory that all of a shard's queues spend on tasks that they have read ahead. */
public final class TaskCache {
  public static final int MAX_BYTES = 2 << 20;

  private static final int MAX_BYTES_PER_QUEUE = 512 << 10;

  public final ShardBatch batch;
  public final CommonParts parts;

  /** Those that hold any task, in the order in which they began to. */
  private final SequencedSet<QueueFront> filled = new LinkedHashSet<>();

  private int queues;
  private long bytes;

  public TaskCache(ShardBatch batch) {
    this.batch = batch;
    parts = new CommonParts(batch);
  }

  public void countQueues(int more) {
    queues += more;
  }

  /** An equal part, as queues take turns, and would evict each other if they read further. */
  int bytesPerQueue() {
    return Math.min(MAX_BYTES_PER_QUEUE, MAX_BYTES / queues);
  }

  public long bytes() {
    return bytes;
  }

  void resized(QueueFront front, int fromBytes, int toBytes) {
    bytes += toBytes - fromBytes;
    if (toBytes == 0) {
      filled.remove(front);
    } else if (fromBytes == 0) {
      filled.add(front);
    }
    if (toBytes > fromBytes) {
      evictAllBut(front);
    }
  }

  private void evictAllBut(QueueFront kept) {
    while (bytes > MAX_BYTES && filled.size() > 1) {
      if (filled.getFirst().equals(kept)) {
        filled.addLast(kept);
      }
      filled.getFirst().evict();
    }
  }
}
