package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.Task;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Brings every accepted task to its result. Long tasks are cancelled at once and short ones run out
 * for a while, so that a run checks both ways of ending.
 */
final class Drain {
  private static final int SHORT_TASK_MS = 5000;
  private static final long RUN_OUT_MICROS = 20_000_000;
  private static final long PATIENCE_MICROS = 120_000_000;
  private static final long SWEEP_MS = 500;
  private static final int MOST_CANCELS_OPEN = 128;

  private final Client client;
  private final Streams streams;
  private final Runnable onDrained;
  private final long startedAt;
  private final BitSet cancelAsked = new BitSet();
  private int nextTask = -1;
  private int cancelsOpen;
  private long progress = -1;
  private long progressAt;
  private @Nullable ApiError lastError;

  Drain(Client client, Streams streams, Runnable onDrained) {
    this.client = client;
    this.streams = streams;
    this.onDrained = onDrained;
    this.startedAt = client.clock().now();
  }

  void sweep() {
    long now = client.clock().now();
    if (streams.accepted() + streams.finished() > progress) {
      progress = streams.accepted() + streams.finished();
      progressAt = now;
    }
    if (streams.open() <= 0 || now - progressAt > PATIENCE_MICROS) {
      nextTask = -1;
      noteErrors();
      onDrained.run();
      return;
    }
    // Newest first: those still wait, and a cancelled running task would only make room for them.
    if (nextTask < 0) {
      nextTask = client.tasks().size() - 1;
    }
    cancelMore();
    client.clock().afterMs(SWEEP_MS, this::sweep);
  }

  private void cancelMore() {
    boolean all = client.clock().now() - startedAt >= RUN_OUT_MICROS;
    while (nextTask >= 0 && cancelsOpen < MOST_CANCELS_OPEN) {
      int task = nextTask--;
      String id = streams.unfinishedId(task);
      if (id != null
          && !cancelAsked.get(task)
          && (all || client.tasks().durationMs(task) > SHORT_TASK_MS)) {
        cancel(task, id);
      }
    }
  }

  private void cancel(int task, String id) {
    cancelAsked.set(task);
    cancelsOpen++;
    client.<Task>call(
        client.targets().steady(),
        (calls, answer) -> calls.cancel(id, answer),
        _ -> {
          cancelsOpen--;
          cancelMore();
        },
        error -> {
          lastError = error;
          cancelAsked.clear(task);
          cancelsOpen--;
          cancelMore();
        });
  }

  private void noteErrors() {
    if (streams.open() > 0 && lastError != null) {
      client.history().notes().add("the last cancel that failed: " + lastError);
    }
    if (streams.accepted() < client.tasks().size() && streams.lastError() != null) {
      client.history().notes().add("the last submission that failed: " + streams.lastError());
    }
  }
}
