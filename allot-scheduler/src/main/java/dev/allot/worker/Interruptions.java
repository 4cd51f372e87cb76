package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Ends a worker's runs for its peer's stop. It reports none of them, so that no shard can hold the
 * stop up: the peer's removal frees them all. If the stop is called off, it reports them after all.
 */
final class Interruptions {
  private final Loop loop;
  private final ShardLinks links;
  private final ObjLongConsumer<Execution> stopWithinMs;
  private final List<Runnable> undo = new ArrayList<>();
  private boolean begun;
  private boolean forGood;

  Interruptions(Loop loop, ShardLinks links, ObjLongConsumer<Execution> stopWithinMs) {
    this.loop = loop;
    this.links = links;
    this.stopWithinMs = stopWithinMs;
  }

  /** Does nothing if it has begun. */
  void begin(long withinMs, Predicate<Execution> spared) {
    if (!begun) {
      interruptAll(withinMs, spared);
    }
  }

  /** Of several calls, the earliest end counts. */
  void beginForGood(long withinMs) {
    forGood = true;
    interruptAll(withinMs, _ -> false);
  }

  /** Lets each task run for as long as still leaves it its grace period within this time. */
  private void interruptAll(long withinMs, Predicate<Execution> spared) {
    begun = true;
    for (Execution execution : links.executions().stream().filter(spared.negate()).toList()) {
      long graceMs = Math.min(withinMs, execution.assignment.spec().policy().graceMsOrDefault());
      if (graceMs == withinMs) {
        interrupt(execution, graceMs);
      } else {
        undo.add(loop.afterMs(withinMs - graceMs, () -> interrupt(execution, graceMs))::cancel);
      }
    }
  }

  private void interrupt(Execution execution, long graceMs) {
    if (execution.started()) {
      stopWithinMs.accept(execution, graceMs);
    }
  }

  void ended(ShardLink link, Outcome outcome) {
    if (begun) {
      link.abandon(outcome.claim());
      undo.add(() -> links.finish(link, outcome));
    } else {
      links.finish(link, outcome);
    }
  }

  void callOff() {
    if (!forGood) {
      begun = false;
      undo.forEach(Runnable::run);
      undo.clear();
    }
  }
}
