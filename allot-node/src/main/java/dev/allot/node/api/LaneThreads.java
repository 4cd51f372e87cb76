package dev.allot.node.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Threads for work that blocks, which lanes share. A lane gets another only while it has fewer than
 * are free, so its backlog does not hold up the others.
 */
final class LaneThreads {
  private static final class Backlog {
    final Queue<Runnable> waiting = new ArrayDeque<>();
    int running;
  }

  private final Executor threads;
  private final Map<String, Backlog> byLane = new LinkedHashMap<>(16, 0.75f, true);
  private int free;

  LaneThreads(Executor threads, int count) {
    this.threads = threads;
    free = count;
  }

  Executor of(String lane) {
    return work -> add(lane, work);
  }

  private synchronized void add(String lane, Runnable work) {
    byLane
        .computeIfAbsent(lane, _ -> new Backlog())
        .waiting
        .add(
            () -> {
              try {
                work.run();
              } finally {
                ended(lane);
              }
            });
    startSome();
  }

  private synchronized void ended(String lane) {
    Backlog backlog = requireNonNull(byLane.get(lane));
    free++;
    if (--backlog.running == 0 && backlog.waiting.isEmpty()) {
      byLane.remove(lane);
    }
    startSome();
  }

  private void startSome() {
    for (Backlog next; (next = nextInTurn()) != null; ) {
      free--;
      next.running++;
      threads.execute(next.waiting.remove());
    }
  }

  private @Nullable Backlog nextInTurn() {
    return byLane.values().stream()
        .filter(backlog -> !backlog.waiting.isEmpty() && backlog.running < free)
        .min(Comparator.comparingInt(backlog -> backlog.running))
        .orElse(null);
  }
}
