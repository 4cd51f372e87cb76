package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.env.Runner;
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
  private final Runner runner;
  private final Map<Execution, Loop.Timer> runs = new LinkedHashMap<>();
  private final List<Ended> ended = new ArrayList<>();
  private boolean vouching;

  private record Ended(int shard, Outcome outcome) {}

  /** The loop must outlive incarnations. */
  public Orphans(Loop loop, Runner runner) {
    this.loop = loop;
    this.runner = runner;
  }

  /** Kills it if no worker comes in this time, as no shard waits for longer. */
  void keep(Execution run, long patienceMs) {
    run.orphan();
    run.reportTo(this::ended);
    runs.put(run, loop.afterMs(patienceMs, () -> kill(run)));
    if (!vouching) {
      vouch();
    }
  }

  /**
   * Where it has no freezer, the runner kills all commands unless it hears that they stand still.
   */
  private void vouch() {
    vouching = !runs.isEmpty();
    if (vouching) {
      runner.renewLease(0);
      loop.afterMs(Worker.REVIEW_MS, this::vouch);
    }
  }

  /** One that was cut short for a stop is of no use. */
  void keep(int shard, Outcome outcome) {
    if (outcome.cause() != Outcome.Cause.PEER_STOPPED) {
      ended.add(new Ended(shard, outcome));
    }
  }

  private void ended(Execution run, Outcome outcome) {
    Loop.Timer deadline = runs.remove(run);
    if (deadline != null) {
      deadline.cancel();
      keep(run.shard, run.run().withDetails(outcome, run.arrivedAtMs));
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
