package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Assignment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;

/** Claims that wait at their worker for slots. */
final class HeldTasks {
  /** A task of one slot is held this long, and then given back. */
  private static final long HOLD_MS = 100;

  private final Loop loop;
  private final ShardLinks links;
  private final Deque<Execution> line = new ArrayDeque<>();
  private boolean timerSet;

  HeldTasks(Loop loop, ShardLinks links) {
    this.loop = loop;
    this.links = links;
  }

  int count() {
    return line.size();
  }

  /** Whether a wide task is first in line, and takes every slot that comes free. */
  boolean gathering() {
    return !line.isEmpty() && line.getFirst().slots() > 1;
  }

  boolean firstFits(int freeSlots) {
    return !line.isEmpty() && line.getFirst().slots() <= freeSlots;
  }

  Execution takeFirst() {
    return line.removeFirst();
  }

  /** A task that was promised a free slot goes first. */
  void add(Execution execution, boolean promised) {
    if (promised) {
      line.addFirst(execution);
    } else {
      line.addLast(execution);
    }
    watch();
  }

  void giveBack(Predicate<Execution> which) {
    for (Iterator<Execution> each = line.iterator(); each.hasNext(); ) {
      Execution execution = each.next();
      if (which.test(execution)) {
        each.remove();
        Assignment assignment = execution.assignment;
        links.giveBack(links.to(execution.shard), assignment.task(), assignment.claim());
      }
    }
  }

  private void watch() {
    if (!timerSet && !line.isEmpty()) {
      timerSet = true;
      loop.afterMs(HOLD_MS / 2, this::giveBackOverdue);
    }
  }

  private void giveBackOverdue() {
    timerSet = false;
    long oldest = loop.nowMs() - HOLD_MS;
    giveBack(execution -> execution.slots() == 1 && execution.arrivedAtMs <= oldest);
    watch();
  }
}
