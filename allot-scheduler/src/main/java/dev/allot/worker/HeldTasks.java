package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Claims that were asked for ahead of a free slot, and wait for one. */
final class HeldTasks {
  /** After this long a task had better go elsewhere. */
  private static final long HOLD_MS = 200;

  /** A task that can pay passes a borrower that came this much earlier, so neither starves. */
  private static final long HEAD_START_MS = 20;

  private final Loop loop;
  private final Consumer<Execution> giveBack;
  private final NavigableSet<Execution> line =
      new TreeSet<>(
          Comparator.comparingLong(HeldTasks::dueAtMs)
              .thenComparingInt(each -> each.shard)
              .thenComparingLong(each -> each.assignment.claim()));
  private int slots;

  HeldTasks(Loop loop, Consumer<Execution> giveBack) {
    this.loop = loop;
    this.giveBack = giveBack;
  }

  int slots() {
    return slots;
  }

  void add(Execution execution) {
    line.add(execution);
    slots += execution.slots();
  }

  /** Takes tasks out, in order, for as long as they start. */
  void startWhile(Predicate<Execution> starts) {
    while (!line.isEmpty() && starts.test(line.first())) {
      slots -= line.removeFirst().slots();
    }
  }

  void giveBackOverdue() {
    long oldest = loop.nowMs() - HOLD_MS;
    giveBack(execution -> execution.arrivedAtMs <= oldest);
  }

  void giveBack(Predicate<Execution> which) {
    List<Execution> gone = new ArrayList<>(line);
    gone.removeIf(which.negate());
    for (Execution execution : gone) {
      line.remove(execution);
      slots -= execution.slots();
      giveBack.accept(execution);
    }
  }

  private static long dueAtMs(Execution execution) {
    return execution.arrivedAtMs
        - switch (execution.urgency()) {
          case BORROWS -> 0;
          case PAYS -> HEAD_START_MS;
          case CALLS, WEIGHED, INSISTS -> HOLD_MS;
        };
  }
}
