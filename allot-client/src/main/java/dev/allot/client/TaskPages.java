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

/** A listing's tasks. Once the caller has used up a page, it keeps the next on its way. */
final class TaskPages extends Spliterators.AbstractSpliterator<Task> {
  private final Function<@Nullable String, PeerReply> pageAfter;
  private final Deque<Task> unread = new ArrayDeque<>();
  private final List<Integer> unreachable = new ArrayList<>();
  private @Nullable String cursor;
  private @Nullable Prefetch<PeerReply> coming;
  private boolean ended;

  TaskPages(Function<@Nullable String, PeerReply> pageAfter) {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
    this.pageAfter = pageAfter;
  }

  @Override
  public boolean tryAdvance(Consumer<? super Task> action) {
    while (unread.isEmpty() && !ended) {
      boolean isFirst = cursor == null;
      Prefetch<PeerReply> begun = coming;
      coming = null;
      PeerReply reply = begun == null ? pageAfter.apply(cursor) : begun.get();
      // The pool works on the next page while this one is turned into tasks.
      String next = reply.body().path("next").textValue();
      Prefetch<PeerReply> following =
          isFirst || next == null ? null : new Prefetch<>(() -> pageAfter.apply(next));
      TaskPage page = reply.as(TaskPage.class);
      unread.addAll(page.tasks());
      if (page.unreachableShards() != null) {
        unreachable.addAll(page.unreachableShards());
      }
      cursor = next;
      ended = cursor == null;
      coming = following;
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
