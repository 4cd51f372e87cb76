package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.env.Runner;
import dev.allot.task.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The long runs of a removed incarnation, frozen, and their unrecorded outcomes, until the
 * process's next {@link Worker} takes them over.
 */
public final class Orphans {
  /** A freeze has taken hold by then, so no run is still on its way to its end unseen. */
  private static final long SETTLING_STEP_MS = 250;

  private static final long MOST_SETTLING_MS = 60_000;

  final KeptRuns kept = new KeptRuns();
  private final Loop loop;
  private final Runner runner;
  private final Set<Execution> runs = new LinkedHashSet<>();
  private final List<Ended> ended = new ArrayList<>();
  private boolean vouching;

  private record Ended(int shard, Outcome outcome) {}

  /** The loop must outlive incarnations. */
  public Orphans(Loop loop, Runner runner) {
    this.loop = loop;
    this.runner = runner;
  }

  /** It sets no deadline, as only the run's shard knows whether that still waits. */
  void keep(Execution run) {
    run.orphan();
    run.reportTo(this::ended);
    runs.add(run);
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
    if (runs.remove(run)) {
      Outcome whole = run.run().withDetails(outcome, run.arrivedAtMs);
      kept.ended(run.shard, whole);
      keep(run.shard, whole);
    }
  }

  public boolean isEmpty() {
    return runs.isEmpty() && ended.isEmpty();
  }

  /** Goes on once the next process would find each run or its outcome, or else after a while. */
  public void whenSettled(Runnable next) {
    settleBy(loop.nowMs() + MOST_SETTLING_MS, next);
  }

  private void settleBy(long untilMs, Runnable next) {
    if (runs.isEmpty()) {
      next.run();
      return;
    }
    loop.afterMs(
        SETTLING_STEP_MS,
        () -> {
          if (loop.nowMs() >= untilMs
              || runs.stream().allMatch(run -> run.run().outlivesProcess())) {
            next.run();
          } else {
            settleBy(untilMs, next);
          }
        });
  }

  /** For a process that will be started again. */
  public void leaveToNextProcess() {
    if (!kept.isEmpty()) {
      runner.leaveRuns();
    }
    runs.removeIf(run -> run.run().outlivesProcess());
    killAll();
  }

  /** For a process that will not join again. */
  public void killAll() {
    List.copyOf(runs).forEach(run -> run.run().stop(Outcome.Cause.PEER_STOPPED, "", 0));
    runs.clear();
    ended.clear();
  }

  void handTo(Consumer<Execution> takeRun, BiConsumer<Integer, Outcome> takeOutcome) {
    runs.forEach(takeRun);
    runs.clear();
    ended.forEach(each -> takeOutcome.accept(each.shard(), each.outcome()));
    ended.clear();
  }
}
