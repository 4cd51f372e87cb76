package dev.allot.shard.model;

import com.google.common.primitives.Longs;
import dev.allot.api.Since;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that were never claimed, in a queue whose tasks each wait for an item of another job
 * and so start in any order. Such a queue is short, and has a bit for each task. A claimed task is
 * here only while it is in doubt, after a shard has gone back in time.
 */
public final class ItemFront {

  public static final int MOST_TASKS = 1_024;

  /** The sets as {@link BitSet#toLongArray} gives them. */
  public record Row(
      List<Long> awaiting,
      List<Long> ready,
      boolean asked,
      @Since(6) @Nullable Boolean early,
      @Since(6) @Nullable List<Long> wereReady) {

    public long awaitingTasks() {
      return awaiting.stream().mapToInt(Long::bitCount).sum();
    }

    public long readyTasks() {
      return ready.stream().mapToInt(Long::bitCount).sum();
    }
  }

  /** Whether the shards of the other job have been asked for all the items. */
  public boolean asked;

  /** Whether they are to be asked although the queue still waits for further jobs. */
  public boolean early;

  private final BitSet awaiting;
  private final BitSet ready;

  /**
   * Those whose items had succeeded before a shard went back in time, and have not been heard of
   * since. Peers of 0.9.0 ignore the bits of claimed tasks, and leave some set.
   */
  private final BitSet wereReady;

  public ItemFront(@Nullable Row row) {
    awaiting = setOf(row == null ? null : row.awaiting());
    ready = setOf(row == null ? null : row.ready());
    wereReady = setOf(row == null ? null : row.wereReady());
    wereReady.andNot(ready);
    asked = row != null && row.asked();
    early = row != null && Boolean.TRUE.equals(row.early());
  }

  private static BitSet setOf(@Nullable List<Long> words) {
    return words == null ? new BitSet() : BitSet.valueOf(Longs.toArray(words));
  }

  public Row row() {
    return new Row(
        Longs.asList(awaiting.toLongArray()),
        Longs.asList(ready.toLongArray()),
        asked,
        early ? true : null,
        wereReady.isEmpty() ? null : Longs.asList(wereReady.toLongArray()));
  }

  /** Has all the items that it still awaits asked for anew, once its gate allows. */
  public void askLater() {
    asked = false;
    early = false;
  }

  /** For items whose results may have been forgotten. */
  public void awaitAgain(IntStream claimed) {
    claimed.forEach(wereReady::set);
    wereReady.or(ready);
    awaiting.or(ready);
    ready.clear();
    asked = false;
  }

  public boolean wasReady(int index) {
    return wereReady.get(index);
  }

  /** Whether the task may not start until its item is heard of. It may have been claimed. */
  public boolean awaits(long index) {
    return awaiting.get((int) index) || wereReady.get((int) index);
  }

  /** The tasks that it {@link #awaits}. */
  public int[] awaiting() {
    return IntStream.concat(awaiting.stream(), wereReady.stream()).distinct().toArray();
  }

  public boolean isUnclaimed(int index) {
    return awaiting.get(index) || ready.get(index);
  }

  public boolean anyInDoubt() {
    return !wereReady.isEmpty();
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
    wereReady.clear(index);
    if (awaiting.get(index)) {
      awaiting.clear(index);
      ready.set(index);
    }
  }

  /** In the order in which they start. */
  public IntStream ready() {
    return ready.stream();
  }

  /** Only a cancel takes one that is not ready. */
  public int first() {
    return (ready.isEmpty() ? awaiting : ready).nextSetBit(0);
  }

  public void remove(long index) {
    awaiting.clear((int) index);
    ready.clear((int) index);
    wereReady.clear((int) index);
  }
}
