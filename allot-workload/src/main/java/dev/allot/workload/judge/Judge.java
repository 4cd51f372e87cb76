package dev.allot.workload.judge;

import dev.allot.api.Task;
import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import dev.allot.workload.report.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the evidence of a run into its report. It uses none of the scheduler's own counters. */
public final class Judge {
  private static final String SPENT_TOO_MUCH = "a lane spent more than its results were charged";

  private final History history;
  private final Workload workload;
  private final TaskLog tasks;
  private final Span window;
  private final Findings findings;
  private final Removals removals;
  private final TaskChecks checks;
  private final ServiceMeter meter;

  private final Service service;
  private final Fairness fairness;
  private final Pauses pauses;
  private final FaultWaitMeter faultWaits;
  private final Stalls stalls = new Stalls();
  private final Sample acceptWaits = new Sample();
  private final long[] chargedMsByStream;
  private final List<String> notes;
  private long accepted;
  private long results;
  private long resultsInWindow;
  private long cancelled;

  private Judge(History history, RunLog runs, JudgeRules rules) {
    this.history = history;
    workload = history.workload();
    tasks = history.tasks();
    window = workload.window();
    findings = tasks.findings().copy();
    removals = new Removals(history);
    checks = new TaskChecks(history, removals, findings, rules);
    meter = new ServiceMeter(new Layout(workload, history.liveness(), history.weights(), rules));
    service = new Service(history, removals, meter);
    fairness = new Fairness(history, meter, service);
    pauses = new Pauses(history, findings);
    faultWaits = new FaultWaitMeter(history);
    chargedMsByStream = new long[workload.streams().size()];
    notes = new ArrayList<>(history.notes());
    runs.peaks().forEach(this::checkSlots);
    TaskRuns joined = new TaskRuns(history, runs);
    for (int task = 0; task < tasks.size(); task++) {
      int machines = workload.streams().get(tasks.stream(task)).machinesOrDefault();
      var members =
          new GangRuns(joined.of(task), machines > 1 ? joined.furtherMembersOf(task) : List.of());
      if (machines > 1) {
        members.check(history, task, machines, findings);
      }
      take(task, members);
    }
  }

  public static Report judge(History history, RunLog runs) {
    return judge(new Evidence(history, runs), JudgeRules.OLD);
  }

  public static Report judge(Evidence evidence, JudgeRules rules) {
    return new Judge(evidence.history(), evidence.runs(), rules).report(evidence.runs());
  }

  private void take(int task, GangRuns members) {
    List<Attempt> attempts = members.wholes();
    int stream = tasks.stream(task);
    String lane = workload.streams().get(stream).lane();
    long answeredAt = Math.min(tasks.answeredAt(task), history.endedAt());
    long startedAt = TaskLog.NEVER;
    for (Attempt attempt : attempts) {
      startedAt = Math.min(startedAt, attempt.startedAt());
      stalls.progressed(lane, attempt.startedAt());
    }
    Long reportedAt = tasks.reportedStartAt(task);
    if (reportedAt != null && attempts.size() == 1) {
      startedAt = reportedAt - history.originMicros();
    }
    // A task that never started has waited at least until its cancel, or the end of the run.
    long waitedUntil = Math.min(startedAt, Math.min(tasks.resultAt(task), history.endedAt()));
    meter.started(stream, tasks.meantAt(task), waitedUntil);
    faultWaits.add(task, waitedUntil, attempts);
    stalls.asked(lane, tasks.meantAt(task), answeredAt);
    if (window.contains(tasks.meantAt(task))) {
      acceptWaits.add(answeredAt - tasks.meantAt(task));
    }
    if (tasks.isAccepted(task)) {
      accepted++;
      stalls.progressed(lane, answeredAt);
      Attempt recorded = recordedAttempt(task, attempts);
      checks.check(task, attempts, members, recorded);
      fairness.add(task, Math.min(startedAt, tasks.storedAt(task)), attempts, members, recorded);
      pauses.add(attempts, attempt -> service.endOf(task, attempt));
    }
    if (tasks.isFinished(task)) {
      countResult(task);
    }
  }

  private void countResult(int task) {
    results++;
    if (window.contains(tasks.resultAt(task))) {
      resultsInWindow++;
    }
    if (tasks.state(task) == Task.State.CANCELLED) {
      cancelled++;
    }
    chargedMsByStream[tasks.stream(task)] += tasks.chargedMs(task);
  }

  private @Nullable Attempt recordedAttempt(int task, List<Attempt> attempts) {
    for (Attempt attempt : attempts) {
      if (attempt.number() == tasks.attempt(task)
          && attempt.peer().equals(tasks.resultPeer(task))) {
        return attempt;
      }
    }
    return null;
  }

  private Report report(RunLog runs) {
    Fairness.Verdicts shares = fairness.judge(runs, findings);
    if (workload.hasGangs()) {
      notes.add(
          "lanes with tasks on several machines are measured but not judged, as such tasks meet their shares only over hours; the ideal gives each of them one machine");
    }
    if (shares.windows().judgedWindows() == 0) {
      notes.add(
          "shares and idle slots are measured but not judged, as the run has no 10 minutes of"
              + " healthy network");
    }
    checkCharges();
    checkProgress();
    Report.Recovery recovery = removals.check(findings);
    History.Usage usage = history.usage();
    Long uncertainty = history.clockUncertaintyMicros();
    double windowS = window.lengthMicros() / 1e6;
    Span loaded = new Span(window.fromMicros(), Workload.micros(workload.runS()));
    List<Violation> violations = new ArrayList<>(findings.violations());
    violations.addAll(history.audits().findings().violations());
    violations.addAll(history.findings().violations());
    return new Report(
        workload.seed(),
        workload.initialPeers().size(),
        windowS,
        shares.figures(),
        shares.withRunsLostLater(),
        shares.idle(),
        shares.windows(),
        pauses.figures(),
        resultsInWindow / windowS,
        acceptWaits.percentileMs(99),
        acceptWaits.percentileMs(100),
        usage == null || resultsInWindow == 0 ? null : usage.cpuMs() / resultsInWindow,
        usage == null ? null : usage.rssMb(),
        accepted,
        tasks.size() - accepted,
        results,
        cancelled,
        findings.count(TaskChecks.LOST),
        findings.count(TaskLog.SECOND_RESULT),
        findings.count(TaskChecks.OVERCHARGED) + findings.count(SPENT_TOO_MUCH),
        checks.repeatRuns(),
        stalls.longestMicros(loaded) / 1e6,
        recovery,
        uncertainty == null ? null : uncertainty / 1e3,
        violations,
        notes,
        shares.ideal(),
        shares.lanes(),
        Bursts.of(history),
        faultWaits.figures());
  }

  private void checkSlots(RunLog.Peak peak) {
    Members.Life life = history.members().life(peak.peer());
    if (life != null && peak.slots() > life.slots() * (1 + RunLog.ROUNDING)) {
      findings.add(
          Promise.CAPACITY,
          "a peer ran more than its slots at once",
          () ->
              "%s has %s slots, and gave out %s at %s"
                  .formatted(
                      peak.peer(),
                      life.slots(),
                      (float) peak.slots(),
                      History.seconds(peak.atMicros() - history.originMicros())));
    }
  }

  /** With a result missing, the ledger may rightly hold a charge that the load never saw. */
  private void checkCharges() {
    if (!history.audits().closed() || results < accepted) {
      return;
    }
    Map<String, Long> chargedMs = new TreeMap<>();
    for (int stream = 0; stream < chargedMsByStream.length; stream++) {
      chargedMs.merge(workload.streams().get(stream).lane(), chargedMsByStream[stream], Long::sum);
    }
    chargedMs.forEach(
        (lane, charged) -> {
          long spent = history.audits().spentMs(lane);
          if (spent != charged) {
            findings.add(
                Promise.CONSERVATION,
                spent > charged ? SPENT_TOO_MUCH : "a result's charge is missing from the ledger",
                () -> lane + " spent " + spent + ", and its results were charged " + charged);
          }
        });
  }

  private void checkProgress() {
    for (String failure : history.failures()) {
      findings.add(Promise.PROGRESS, "the run could not be completed", () -> failure);
    }
    if (accepted == 0 && tasks.size() > 0) {
      findings.add(Promise.PROGRESS, "no task was accepted", () -> tasks.size() + " were sent");
    }
    long givenUp = tasks.abandonedBefore(Workload.micros(workload.runS()));
    if (givenUp > 0) {
      notes.add(
          givenUp
              + " tasks were refused again and again, and given up for new ones; a client that"
              + " kept their keys would have waited longer than the figures show");
    }
    if (checks.unrecorded() > 0) {
      notes.add(
          checks.unrecorded()
              + " results of removed peers have no run on record and count as no service");
    }
  }
}
