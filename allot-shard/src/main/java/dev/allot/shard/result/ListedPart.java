package dev.allot.shard.result;

import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.shard.queue.WaitingItems;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one step of a listing found on a shard, and where the next begins. */
public record ListedPart(int shard, List<Entry> entries, Bookmark next) {
  /**
   * A task, and the place just after it.
   *
   * @param folded the items of the waiting tasks that it stands for, with its own
   */
  public record Entry(Task task, Bookmark after, @Since(7) WaitingItems.@Nullable Bits folded) {
    public Entry(Task task, Bookmark after) {
      this(task, after, null);
    }
  }
}
