package dev.allot.gateway.task;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import dev.allot.api.Task;
import dev.allot.shard.model.ResultBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results for one page of the feed. A full page takes a tenth of a second to decode, so the one
 * who reads the page does that. The protocol only searches parts that do not name their jobs.
 */
public final class PageResults {
  private static final int BYTES_SEARCHED_PER_TURN = 64 << 10;

  private static final int BYTES_PER_SMALL_RESULT = 100;

  private final @Nullable String job;
  private final List<Task> decoded = new ArrayList<>();
  private final Deque<ResultBlock.LaneResults> undecoded = new ArrayDeque<>();

  /** Of the parts that are undecoded, or gave a result. */
  private int bytes;

  private boolean anyWanted;

  PageResults(@Nullable String job) {
    this.job = job;
  }

  void addAll(List<ResultBlock.LaneResults> parts) {
    for (ResultBlock.LaneResults part : parts) {
      boolean wanted = job == null || (part.jobs() != null && part.jobs().contains(job));
      if (wanted || part.jobs() == null) {
        anyWanted |= wanted;
        undecoded.add(part);
        bytes += part.fullBytes();
      }
    }
  }

  /** Looks for a first result, and answers false if that needs another turn. */
  boolean search() {
    for (int searched = 0; searched < BYTES_SEARCHED_PER_TURN && !settled(); ) {
      int size = undecoded.getFirst().fullBytes();
      searched += size;
      decodeNext();
      bytes -= any() ? 0 : size;
    }
    return settled();
  }

  /** Whether the search has found any. */
  boolean any() {
    return anyWanted || !decoded.isEmpty();
  }

  int undecodedBytes() {
    return undecoded.stream().mapToInt(part -> part.encoded().length).sum();
  }

  /** All of them, decoded on first use. That may be on any thread, so add no more after this. */
  List<Task> handOver() {
    return new Lazy(Suppliers.memoize(this::decodeAll), bytes / BYTES_PER_SMALL_RESULT);
  }

  /** About how many small results a page's tasks are worth. It decodes none. */
  public static int weigh(List<Task> tasks) {
    return tasks instanceof Lazy lazy ? lazy.weight : tasks.size();
  }

  private static final class Lazy extends ForwardingList<Task> {
    private final Supplier<List<Task>> all;
    private final int weight;

    Lazy(Supplier<List<Task>> all, int weight) {
      this.all = all;
      this.weight = weight;
    }

    @Override
    protected List<Task> delegate() {
      return all.get();
    }
  }

  private boolean settled() {
    return any() || undecoded.isEmpty();
  }

  private List<Task> decodeAll() {
    while (!undecoded.isEmpty()) {
      decodeNext();
    }
    return decoded;
  }

  private void decodeNext() {
    for (Task task : undecoded.removeFirst().tasks()) {
      if (job == null || job.equals(task.job())) {
        decoded.add(task);
      }
    }
  }
}
