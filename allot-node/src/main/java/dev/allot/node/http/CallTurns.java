package dev.allot.node.http;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets only so many calls be in progress, and keeps the others in line. */
final class CallTurns {
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int free;

  CallTurns(int most) {
    free = most;
  }

  /** Runs the call now or later. It must lead to one {@link #end}, and not before it returns. */
  void take(Runnable call) {
    if (free > 0) {
      free--;
      call.run();
    } else {
      waiting.add(call);
    }
  }

  void end() {
    if (waiting.isEmpty()) {
      free++;
    } else {
      waiting.remove().run();
    }
  }
}
