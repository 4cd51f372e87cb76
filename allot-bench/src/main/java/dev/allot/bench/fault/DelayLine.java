package dev.allot.bench.fault;

import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/** Runs actions late but in order, also when the delay shrinks. */
final class DelayLine {
  private record Delayed(long dueMicros, Runnable action) {}

  private final Loop loop;
  private final Deque<Delayed> line = new ArrayDeque<>();

  DelayLine(Loop loop) {
    this.loop = loop;
  }

  void after(long delayMs, Runnable action) {
    if (delayMs == 0 && line.isEmpty()) {
      action.run();
      return;
    }
    line.add(new Delayed(loop.nowMicros() + 1000 * delayMs, action));
    loop.afterMs(delayMs, this::runDue);
  }

  void clear() {
    line.clear();
  }

  private void runDue() {
    while (!line.isEmpty() && line.getFirst().dueMicros() <= loop.nowMicros()) {
      line.removeFirst().action().run();
    }
  }
}
