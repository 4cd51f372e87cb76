package dev.allot.node.exec;

import java.io.IOException;
import java.time.Duration;

/**
 * Tells whether a cell's recent tasks were brief. Lowering such tasks gains nothing, and it costs
 * one more program for each, and the batches that a peer forms while it waits for the CPU.
 */
final class TaskLengths {
  static final int TASKS_JUDGED = 8;
  private static final Duration BRIEF_CPU_TIME = Duration.ofMillis(20);

  /** The CPU time of all of the cell's ended tasks. */
  interface Meter {
    Duration read() throws IOException;
  }

  private final Meter meter;
  private Duration judgedTime = Duration.ZERO;
  private int unjudged;
  private boolean brief;

  TaskLengths(Meter meter) {
    this.meter = meter;
  }

  synchronized boolean areBrief() {
    return brief;
  }

  synchronized void taskEnded() {
    if (++unjudged < TASKS_JUDGED) {
      return;
    }
    unjudged = 0;
    try {
      Duration time = meter.read();
      brief = time.minus(judgedTime).dividedBy(TASKS_JUDGED).compareTo(BRIEF_CPU_TIME) < 0;
      judgedTime = time;
    } catch (IOException _) {
      // The cell was killed.
      brief = false;
    }
  }

  synchronized void taskRanLong() {
    brief = false;
    unjudged = 0;
  }
}
