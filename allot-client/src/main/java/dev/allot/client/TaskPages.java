package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Outage;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A listing's tasks. It reads a page only when the last one is used up. */
final class TaskPages extends Spliterators.AbstractSpliterator<Task> {
  private final Function<@Nullable String, TaskPage> pageAfter;
  private final Deque<Task> unread = new ArrayDeque<>();
  private final List<Integer> unreachable = new ArrayList<>();
  private @Nullable String cursor;
  private boolean ended;

  TaskPages(Function<@Nullable String, TaskPage> pageAfter) {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
    this.pageAfter = pageAfter;
  }

  @Override
  public boolean tryAdvance(Consumer<? super Task> action) {
    while (unread.isEmpty() && !ended) {
      TaskPage page = pageAfter.apply(cursor);
      unread.addAll(page.tasks());
      if (page.unreachableShards() != null) {
        unreachable.addAll(page.unreachableShards());
      }
      cursor = page.next();
      ended = cursor == null;
    }
    if (!unread.isEmpty()) {
      action.accept(unread.removeFirst());
      return true;
    }
    if (!unreachable.isEmpty()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, Outage.ofShards(unreachable));
    }
    return false;
  }
}
