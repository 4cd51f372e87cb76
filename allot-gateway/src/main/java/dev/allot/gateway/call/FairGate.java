package dev.allot.gateway.call;

import static java.util.Objects.requireNonNull;

import dev.allot.env.SharedSpace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the bytes that questions in progress may bring back. Those that do not fit wait, and their
 * askers take turns. What waits is bounded by the requests that the peer lets in.
 */
public final class FairGate {
  private final SharedSpace space;
  private final Map<Object, Long> heldBytes = new HashMap<>();
  private final SequencedMap<Object, Deque<Question>> waiting = new LinkedHashMap<>();
  private boolean opening;

  private record Question(long bytes, Consumer<Runnable> work) {}

  public FairGate(long capacityBytes) {
    space = new SharedSpace(capacityBytes);
  }

  /** The work is given an action that it must run once, when it is done. */
  public void pass(Object asker, long bytes, Consumer<Runnable> work) {
    Question question = new Question(bytes, work);
    if (!waiting.containsKey(asker) && admits(asker)) {
      start(asker, question);
    } else {
      waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>()).add(question);
    }
  }

  private boolean admits(Object asker) {
    return space.admits(heldBytes.getOrDefault(asker, 0L));
  }

  private void start(Object asker, Question question) {
    count(asker, question.bytes());
    question
        .work()
        .accept(
            () -> {
              count(asker, -question.bytes());
              open();
            });
  }

  private void count(Object asker, long bytes) {
    space.add(bytes);
    heldBytes.merge(asker, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }

  /** Work may be done at once, which must not recurse. */
  private void open() {
    if (opening) {
      return;
    }
    opening = true;
    while (space.admits(0) && startNext()) {}
    opening = false;
  }

  private boolean startNext() {
    Object asker = waiting.keySet().stream().filter(this::admits).findFirst().orElse(null);
    if (asker == null) {
      return false;
    }
    Deque<Question> line = requireNonNull(waiting.remove(asker));
    Question question = line.removeFirst();
    if (!line.isEmpty()) {
      waiting.put(asker, line);
    }
    start(asker, question);
    return true;
  }
}
