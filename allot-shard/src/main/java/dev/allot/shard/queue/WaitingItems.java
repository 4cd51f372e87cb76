package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Sender;
import dev.allot.api.Since;
import dev.allot.spec.TaskSpec;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The items of some waiting tasks of a queue that are alike, in a bit each. So a listing can show
 * an array as one line, without reading its rows.
 */
public final class WaitingItems {
  private static final long MOST = 999_999;

  /** Sparse items are listed one by one, as their bits would outweigh them. */
  private static final int MOST_BITS_PER_ITEM = 256;

  private static final int FIRST_BITS = 4096;

  private BitSet bits = new BitSet(0);
  private int first;
  private int count;
  private @Nullable Map<String, String> tags;
  private @Nullable Sender sender;

  /** It has all the queue's waiting tasks before this index. */
  private long upTo;

  /** Items as they travel: a bit for each, from the first on. */
  @Since(7)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Bits(int first, byte[] bits) {
    public void addTo(BitSet items) {
      BitSet own = BitSet.valueOf(bits);
      for (int bit = own.nextSetBit(0); bit >= 0; bit = own.nextSetBit(bit + 1)) {
        items.set(first + bit);
      }
    }
  }

  /** Answers false, and does nothing, if the task does not fit in with the others. */
  public boolean add(TaskSpec task) {
    Long item = task.job().name() == null ? null : task.item();
    if (item == null || item < 0 || item > MOST) {
      return false;
    }
    if (count == 0) {
      first = item.intValue();
      tags = task.tags();
      sender = task.sender();
    }
    int bit = item.intValue() - first;
    if (bit < 0
        || bit > FIRST_BITS + (long) MOST_BITS_PER_ITEM * count
        || bits.get(bit)
        || !Objects.equals(tags, task.tags())
        || !Objects.equals(sender, task.sender())) {
      return false;
    }
    // An equal map is compared once, and is then the same object.
    tags = task.tags();
    bits.set(bit);
    count++;
    return true;
  }

  /** Shows it the queue's task at {@code index}, before which none waits from {@code from} on. */
  public void offer(long from, long index, TaskSpec task, long head) {
    if (from <= Math.max(upTo, head) && index >= upTo && add(task)) {
      upTo = index + 1;
    }
  }

  void left(OpenTask task) {
    if (task.ref().index() < upTo && count > 0 && task.spec().item() != null) {
      bits.clear(requireNonNull(task.spec().item()).intValue() - first);
      if (--count == 0) {
        bits = new BitSet(0);
        tags = null;
      }
    }
  }

  public int count() {
    return count;
  }

  public long upTo() {
    return upTo;
  }

  public Bits bits() {
    return new Bits(first, bits.toByteArray());
  }
}
