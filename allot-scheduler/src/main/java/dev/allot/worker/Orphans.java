package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The long runs of a removed incarnation, frozen, and their unrecorded outcomes, until the
 * process's next {@link Worker} takes them over.
 */
public final class Orphans {
  private final Loop loop;
  private final Map<Execution, Loop.Timer> runs = new LinkedHashMap<>();
  private final List<Ended> ended = new ArrayList<>();

  private record Ended(int shard, Outcome outcome) {}

  /** The loop must outlive incarnations. */
  public Orphans(Loop loop) {
    this.loop = loop;
  }

  /** Kills it if no worker comes in this time, as no shard waits for longer. */
  void keep(Execution run, long patienceMs) {
    run.orphan();
    run.reportTo(this::ended);
    runs.put(run, loop.afterMs(patienceMs, () -> kill(run)));
  }

  void keep(int shard, Outcome outcome) {
    ended.add(new Ended(shard, outcome));
  }

  private void ended(Execution run, Outcome outcome) {
    Loop.Timer deadline = runs.remove(run);
    if (deadline != null) {
      deadline.cancel();
      keep(run.shard, outcome);
    }
  }

  private void kill(Execution run) {
    if (runs.remove(run) != null) {
      run.run().stop(Outcome.Cause.PEER_STOPPED, "", 0);
    }
  }

  /** For a process that will not join again. */
  public void killAll() {
    List.copyOf(runs.keySet()).forEach(this::kill);
    ended.clear();
  }

  void handTo(Consumer<Execution> takeRun, BiConsumer<Integer, Outcome> takeOutcome) {
    runs.values().forEach(Loop.Timer::cancel);
    runs.keySet().forEach(takeRun);
    runs.clear();
    ended.forEach(each -> takeOutcome.accept(each.shard(), each.outcome()));
    ended.clear();
  }
}
