package dev.allot.workload.judge;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members.Life;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation.Promise;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The promises that concern a single task: one result, one run, one charge, and fencing. */
final class TaskChecks {
  static final String LOST = "an accepted task has no result";
  static final String OVERCHARGED = "a task was charged for more than it ran";

  /** The load may ask a peer whose view is this much behind the one that a shard acted on. */
  private static final long STALE_VIEW_MICROS = 30_000_000;

  private static final long CHARGE_SLACK_MS = 100;

  /** No run can show that a task is evicted for ever, so a number stands for that. */
  private static final int MOST_EVICTIONS = 10;

  private final History history;
  private final TaskLog tasks;
  private final Removals removals;
  private final Findings findings;
  private final JudgeRules rules;

  private long crashed;
  private long removed;
  private long left;
  private long evicted;
  private long noCause;
  private long unrecorded;

  TaskChecks(History history, Removals removals, Findings findings, JudgeRules rules) {
    this.rules = rules;
    this.history = history;
    this.tasks = history.tasks();
    this.removals = removals;
    this.findings = findings;
  }

  /** {@code recorded} is the attempt that the task's result names, if it is on record. */
  void check(int task, List<Attempt> attempts, GangRuns members, @Nullable Attempt recorded) {
    Supplier<String> evidence = () -> tasks.describe(task) + "; runs " + attempts;
    long evictedBefore = evicted;
    for (int i = 1; i < attempts.size(); i++) {
      Attempt next = attempts.get(i);
      // The loss of any member is the cause for all.
      Attempt lost =
          members.membersOf(attempts.get(i - 1)).stream()
              .filter(run -> removedBy(run.peer(), next.startedAt() + STALE_VIEW_MICROS))
              .findFirst()
              .orElse(attempts.get(i - 1));
      checkRepeat(streamOf(task), lost, next, evidence);
    }
    if (rules == JudgeRules.MENDED && evicted - evictedBefore > MOST_EVICTIONS) {
      findings.add(
          Promise.FAIRNESS, "a task was evicted over " + MOST_EVICTIONS + " times", evidence);
    }
    if (!tasks.isFinished(task)) {
      findings.add(Promise.DURABILITY, LOST, evidence);
    } else if (tasks.state(task) == Task.State.SUCCEEDED) {
      checkSuccess(task, attempts, recorded, evidence);
    } else if (tasks.state(task) != Task.State.CANCELLED
        || tasks.resultAt(task) < Workload.micros(history.workload().runS())) {
      findings.add(Promise.ONE_RESULT, "a sleeping task was dropped or failed", evidence);
    }
    if (!history.workload().slowable(streamOf(task))
        && attempts.stream()
            .anyMatch(run -> history.undisturbed() ? run.heldBack() : run.slowed())) {
      findings.add(Promise.CAPACITY, "a task was slowed or suspended against its wish", evidence);
    }
    if (recorded != null && recorded.endedAt() != TaskLog.NEVER && recorded.heldBack()) {
      checkSuspension(task, recorded, evidence);
    }
  }

  private TaskStream streamOf(int task) {
    return history.workload().streams().get(tasks.stream(task));
  }

  Report.RepeatRuns repeatRuns() {
    return new Report.RepeatRuns(
        crashed + removed + left + evicted + noCause, crashed, removed, left, evicted, noCause);
  }

  /** Results whose run is not on record because the record was lost with its peer. */
  long unrecorded() {
    return unrecorded;
  }

  private void checkRepeat(
      TaskStream stream, Attempt first, Attempt second, Supplier<String> evidence) {
    History.Strike strike = removals.fatalStrike(first.peer());
    boolean struck = strike != null && strike.span().fromMicros() <= second.startedAt();
    if (first.number() == second.number()) {
      noCause++;
      findings.add(Promise.ONE_RESULT, "one attempt was started twice", evidence);
    } else if (struck && strike != null && strike.kind().crashes()) {
      crashed++;
    } else if (!struck && stream.preemptible() && wasStoppedBefore(first, second)) {
      evicted++;
    } else if (!removedBy(first.peer(), second.startedAt() + STALE_VIEW_MICROS)) {
      noCause++;
      findings.add(Promise.ONE_RESULT, "a task was started again without cause", evidence);
    } else if (struck && strike != null && strike.kind() == Fault.Kind.LEAVE) {
      left++;
    } else {
      removed++;
    }
  }

  private boolean wasStoppedBefore(Attempt first, Attempt second) {
    return first.killed()
        && first.endedAt() - requireNonNullElse(history.clockUncertaintyMicros(), 0L)
            <= second.startedAt();
  }

  private void checkSuccess(
      int task, List<Attempt> attempts, @Nullable Attempt recorded, Supplier<String> evidence) {
    String peer = requireNonNullElse(tasks.resultPeer(task), "");
    if (recorded == null) {
      if (!peer.isEmpty() && removedBy(peer, TaskLog.NEVER)) {
        unrecorded++;
      } else {
        findings.add(Promise.ONE_RESULT, "a result names a run that no peer recorded", evidence);
      }
      return;
    }
    if (recorded.killed()) {
      findings.add(Promise.ONE_RESULT, "a killed run was recorded as a success", evidence);
    }
    if (attempts.getLast().number() > recorded.number()) {
      findings.add(Promise.ONE_RESULT, "a result came from a claim that was replaced", evidence);
    }
    if (recorded.endedAt() != TaskLog.NEVER) {
      checkFencing(recorded, evidence);
      checkCharge(task, recorded, evidence);
    }
  }

  private void checkFencing(Attempt recorded, Supplier<String> evidence) {
    Life life = history.members().life(recorded.peer());
    long slack = requireNonNullElse(history.clockUncertaintyMicros(), 0L);
    if (life != null && life.goneAt() < recorded.endedAt() - slack) {
      findings.add(
          Promise.RECOVERY,
          "a removed peer had a result recorded",
          () -> evidence.get() + "; removed by " + History.seconds(life.goneAt()));
    }
  }

  /** The ledger's sums catch a charge made twice; this catches one whose result hides it. */
  private void checkCharge(int task, Attempt recorded, Supplier<String> evidence) {
    double chargedMs = (double) tasks.chargedMs(task) / recorded.slots();
    if (chargedMs > 1.5 * mostProgressMs(task, recorded) + CHARGE_SLACK_MS) {
      findings.add(Promise.CONSERVATION, OVERCHARGED, evidence);
    } else if (chargedMs < 0.5 * tasks.durationMs(task) - 1) {
      findings.add(Promise.CONSERVATION, "a task ran without being paid for", evidence);
    }
  }

  /** Both the meter and the task itself must keep to the speed that it was given. */
  private void checkSuspension(int task, Attempt recorded, Supplier<String> evidence) {
    double mostMs = 1.01 * mostProgressMs(task, recorded) + CHARGE_SLACK_MS;
    if ((double) tasks.chargedMs(task) / recorded.slots() > mostMs) {
      findings.add(Promise.CONSERVATION, "a task was charged for more than it was given", evidence);
    }
    if (tasks.state(task) == Task.State.SUCCEEDED
        && !streamOf(task).computes()
        && tasks.durationMs(task) > mostMs) {
      findings.add(Promise.CAPACITY, "a task went faster than its speed", evidence);
    }
  }

  /** While it is slowed, a command may find idle CPU for any part of its work. */
  private double mostProgressMs(int task, Attempt recorded) {
    double fullMs = 0;
    double slowedMs = 0;
    double givenMs = 0;
    for (Leg leg : recorded.legsUntil(recorded.endedAt())) {
      if (leg.speed() == 1) {
        fullMs += leg.ranMicros() / 1e3;
      } else if (!leg.paused()) {
        slowedMs += (leg.toMicros() - leg.fromMicros()) / 1e3;
        givenMs += leg.ranMicros() / 1e3;
      }
    }
    double workMs = streamOf(task).computes() ? (double) tasks.durationMs(task) : 0;
    return fullMs + Math.max(givenMs, Math.min(workMs, slowedMs));
  }

  /** An incarnation that no look caught came and went between two of them. */
  private boolean removedBy(String peer, long micros) {
    Life life = history.members().life(peer);
    return life == null || (life.removed() && life.lastSeenAt() < micros);
  }
}
