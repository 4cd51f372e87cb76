package dev.allot.peer;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The calls that an incarnation has yet to answer, so that each gets one answer even if it ends.
 */
final class OpenReplies {
  private final Map<Long, Consumer<ApiError>> open = new LinkedHashMap<>();
  private long nextId;

  /**
   * Runs a call. What it throws fails the reply; {@code ifAbandoned} answers if the incarnation or
   * its gateway ends first.
   */
  <T> void run(Reply<T> reply, Consumer<ApiError> ifAbandoned, Consumer<Reply<T>> call) {
    long id = nextId++;
    open.put(id, ifAbandoned);
    Reply<T> once =
        Reply.of(
            value -> close(id, () -> reply.ok(value)), error -> close(id, () -> reply.fail(error)));
    try {
      call.accept(once);
    } catch (ApiException e) {
      once.fail(e.error());
    }
  }

  void abandon(ApiError why) {
    List<Consumer<ApiError>> answers = List.copyOf(open.values());
    open.clear();
    answers.forEach(answer -> answer.accept(why));
  }

  private void close(long id, Runnable answer) {
    if (open.remove(id) != null) {
      answer.run();
    }
  }
}
