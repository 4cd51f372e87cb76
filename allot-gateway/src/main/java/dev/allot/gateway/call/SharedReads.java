package dev.allot.gateway.call;

import dev.allot.api.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes one read for all who ask the same while another is under way. Theirs begins after they
 * asked, so it is as fresh as one of their own.
 */
public final class SharedReads<K, V> {
  /** For each read that is under way, those who wait for the next. */
  private final Map<K, List<Reply<V>>> next = new HashMap<>();

  /** {@code read} must mean the same for every caller of this key, and must not throw. */
  public void ask(K key, Reply<V> reply, Consumer<Reply<V>> read) {
    List<Reply<V>> waiting = next.get(key);
    if (waiting == null) {
      begin(key, List.of(reply), read);
    } else {
      waiting.add(reply);
    }
  }

  private void begin(K key, List<Reply<V>> askers, Consumer<Reply<V>> read) {
    List<Reply<V>> later = new ArrayList<>();
    next.put(key, later);
    Consumer<Consumer<Reply<V>>> end =
        answer -> {
          next.remove(key);
          if (!later.isEmpty()) {
            begin(key, later, read);
          }
          askers.forEach(answer);
        };
    read.accept(
        Reply.of(
            value -> end.accept(asker -> asker.ok(value)),
            error -> end.accept(asker -> asker.fail(error))));
  }
}
