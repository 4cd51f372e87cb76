package dev.allot.shard.model;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that were never claimed, in a queue whose tasks each wait for an item of another job
 * and so start in any order. Such a queue is short, and has a bit for each task.
 */
public final class ItemFront {

  public static final int MOST_TASKS = 1_024;

  /** The sets as {@link BitSet#toLongArray} gives them. */
  public record Row(List<Long> awaiting, List<Long> ready, boolean asked) {

    public long awaitingTasks() {
      return awaiting.stream().mapToInt(Long::bitCount).sum();
    }

    public long readyTasks() {
      return ready.stream().mapToInt(Long::bitCount).sum();
    }
  }

  /** Whether the shards of the other job have been asked for all the items. */
  public boolean asked;

  private final BitSet awaiting;
  private final BitSet ready;

  public ItemFront(@Nullable Row row) {
    awaiting = row == null ? new BitSet() : BitSet.valueOf(Longs.toArray(row.awaiting()));
    ready = row == null ? new BitSet() : BitSet.valueOf(Longs.toArray(row.ready()));
    asked = row != null && row.asked();
  }

  public Row row() {
    return new Row(Longs.asList(awaiting.toLongArray()), Longs.asList(ready.toLongArray()), asked);
  }

  public boolean awaits(long index) {
    return awaiting.get((int) index);
  }

  public int[] awaiting() {
    return awaiting.stream().toArray();
  }

  public boolean anyAwaits() {
    return !awaiting.isEmpty();
  }

  public int readyTasks() {
    return ready.cardinality();
  }

  public int awaitingTasks() {
    return awaiting.cardinality();
  }

  public void add(long index) {
    awaiting.set((int) index);
  }

  /** Its item has succeeded. */
  public void release(int index) {
    if (awaiting.get(index)) {
      awaiting.clear(index);
      ready.set(index);
    }
  }

  /** Only a cancel takes one that is not ready. */
  public int first() {
    return (ready.isEmpty() ? awaiting : ready).nextSetBit(0);
  }

  public void remove(long index) {
    awaiting.clear((int) index);
    ready.clear((int) index);
  }
}
