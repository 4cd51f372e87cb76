package dev.allot.gateway;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import dev.allot.api.Task;
import dev.allot.shard.ResultBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results for one page of the feed. A full page takes a tenth of a second to decode, so the
 * protocol decodes only enough to know that there are any, and whoever reads the page does the
 * rest.
 */
final class PageResults {
  private static final int BYTES_SEARCHED_PER_TURN = 64 << 10;

  private final @Nullable String job;
  private final List<Task> decoded = new ArrayList<>();
  private final Deque<ResultBlock.LanePart> undecoded = new ArrayDeque<>();

  PageResults(@Nullable String job) {
    this.job = job;
  }

  void addAll(List<ResultBlock.LanePart> parts) {
    undecoded.addAll(parts);
  }

  /** Looks for a first result, and answers false if that needs another turn. */
  boolean search() {
    for (int bytes = 0; bytes < BYTES_SEARCHED_PER_TURN && !settled(); ) {
      bytes += undecoded.getFirst().encoded().length;
      decodeNext();
    }
    return settled();
  }

  /** Whether the search has found any. */
  boolean any() {
    return !decoded.isEmpty();
  }

  int undecodedBytes() {
    return undecoded.stream().mapToInt(part -> part.encoded().length).sum();
  }

  /** All of them, decoded on first use. That may be on any thread, so add no more after this. */
  List<Task> handOver() {
    Supplier<List<Task>> all = Suppliers.memoize(this::decodeAll);
    return new ForwardingList<>() {
      @Override
      protected List<Task> delegate() {
        return all.get();
      }
    };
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
