package dev.allot.worker;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.api.TaskRequest;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import dev.allot.scheduler.RunQueue;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Standing;
import dev.allot.task.TaskId;
import dev.allot.task.WorkerMessage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One claim at its worker, from its arrival to its outcome. It spends the claim's allowance as it
 * runs, by the monotonic clock. Time spent suspended costs nothing, and counts toward no limit.
 */
final class Execution implements RunQueue.Task {
  private static final int KILLED_EXIT_CODE = 137;
  private static final int TIME_LIMIT_EXIT_CODE = 124;

  final int shard;
  final Assignment assignment;
  final long arrivedAtMs;

  /** Its owner has yet to hear that it was suspended or resumed. */
  boolean unreported;

  private final Context context;
  private final Runner runner;
  private final long limitMb;
  private final BiConsumer<Execution, Outcome> onEnd;
  private Phase phase = Phase.HELD;
  private Standing standing;
  private long allowanceMs;
  private String taskId = "";
  private long startedAtMs;
  private long changedAtMicros;
  private long ranMicros;
  private long suspendedMicros;
  private boolean wasSuspended;
  private boolean stuck;
  private Loop.@Nullable Timer timer;
  private Runner.@Nullable Run process;
  private @Nullable String killedBecause;
  private int killedExitCode;

  /** HELD to RUNNING, then between RUNNING and SUSPENDED, then ENDED. */
  private enum Phase {
    HELD,
    RUNNING,
    SUSPENDED,
    ENDED
  }

  Execution(
      Context context,
      Runner runner,
      int shard,
      Assignment assignment,
      long limitMb,
      BiConsumer<Execution, Outcome> onEnd) {
    this.context = context;
    this.runner = runner;
    this.shard = shard;
    this.assignment = assignment;
    this.limitMb = limitMb;
    this.onEnd = onEnd;
    standing = assignment.standing();
    allowanceMs = assignment.allowanceMs();
    arrivedAtMs = context.loop().nowMs();
  }

  @Override
  public int lane() {
    return assignment.team().lane();
  }

  @Override
  public int slots() {
    return assignment.slots();
  }

  @Override
  public long limitMb() {
    return limitMb;
  }

  @Override
  public long usedMb() {
    return process == null ? runner.memoryOfSleepMb(assignment.request()) : process.memoryMb();
  }

  @Override
  public boolean suspendable() {
    return assignment.request().maySuspend();
  }

  @Override
  public boolean wasSuspended() {
    return wasSuspended;
  }

  /** It stops while it still has enough to run until the worker next looks. */
  @Override
  public boolean funded() {
    return allowanceMs - usedMs() > slots() * Worker.REVIEW_MS;
  }

  @Override
  public Standing standing() {
    return standing;
  }

  boolean started() {
    return phase != Phase.HELD;
  }

  void renew(WorkerMessage.Renewal renewal) {
    standing = renewal.standing();
    // A top-up may rest on the belief that it runs, if a report was lost.
    unreported |= wasSuspended && renewal.allowanceMs() > allowanceMs;
    allowanceMs = Math.max(allowanceMs, renewal.allowanceMs());
  }

  void noteRoom(boolean outOfMemory) {
    boolean now =
        outOfMemory && phase == Phase.RUNNING && standing.grade() == Standing.Grade.CALLED;
    unreported |= now != stuck;
    stuck = now;
  }

  OwnerMessage.Progress progress() {
    unreported = false;
    return new OwnerMessage.Progress(
        assignment.task(),
        assignment.claim(),
        usedMs(),
        phase == Phase.SUSPENDED,
        !funded(),
        stuck);
  }

  @Override
  public void run() {
    if (phase == Phase.HELD) {
      start();
    } else {
      checkState(phase == Phase.SUSPENDED, "only a suspended run resumes");
      context.trace().runResumed(context.self(), taskId, assignment.attempt());
      unreported = true;
      enter(Phase.RUNNING);
      if (process != null) {
        process.thaw();
      }
    }
  }

  @Override
  public void suspend() {
    checkState(phase == Phase.RUNNING, "only a running run is suspended");
    if (process != null) {
      process.freeze();
    }
    enter(Phase.SUSPENDED);
    wasSuspended = true;
    unreported = true;
    context.trace().runSuspended(context.self(), taskId, assignment.attempt());
  }

  void kill(String reason) {
    kill(reason, KILLED_EXIT_CODE);
  }

  private void kill(String reason, int exitCode) {
    if (phase == Phase.ENDED || killedBecause != null) {
      return;
    }
    killedBecause = reason;
    killedExitCode = exitCode;
    if (process == null) {
      end(Runner.Exit.of(exitCode, ""));
    } else {
      process.kill();
    }
  }

  private void start() {
    TaskRequest asked = assignment.request();
    TaskRequest request =
        slots() == asked.slotsOrDefault() ? asked : asked.toBuilder().slots(slots()).build();
    taskId = new TaskId(shard, assignment.task()).toString();
    startedAtMs = context.loop().wallMs();
    context.trace().runStarted(context.self(), taskId, assignment.attempt(), request);
    enter(Phase.RUNNING);
    if (request.sleepMs() == null) {
      Assignment.Team team = assignment.team();
      process =
          runner.start(
              new Runner.Launch(
                  taskId,
                  assignment.attempt(),
                  request,
                  (int) team.serial(),
                  team.account(),
                  limitMb,
                  1),
              this::end);
    }
  }

  private void enter(Phase next) {
    long nowMicros = context.loop().nowMicros();
    ranMicros += phase == Phase.RUNNING ? nowMicros - changedAtMicros : 0;
    suspendedMicros += phase == Phase.SUSPENDED ? nowMicros - changedAtMicros : 0;
    changedAtMicros = nowMicros;
    phase = next;
    if (timer != null) {
      timer.cancel();
    }
    timer = next == Phase.RUNNING ? timeTheEnd() : null;
  }

  private Loop.@Nullable Timer timeTheEnd() {
    Long sleepMs = assignment.request().sleepMs();
    Long limitMs = timeLimitMs();
    if (sleepMs != null && (limitMs == null || sleepMs <= limitMs)) {
      return afterRunning(sleepMs, () -> end(Runner.Exit.of(0, "slept " + sleepMs + " ms\n")));
    }
    return limitMs == null
        ? null
        : afterRunning(
            limitMs, () -> kill("over its time limit of " + limitMs + " ms", TIME_LIMIT_EXIT_CODE));
  }

  private @Nullable Long timeLimitMs() {
    Long own = assignment.request().timeLimitMs();
    Long lanes = assignment.team().timeLimitMs();
    return own == null || (lanes != null && lanes < own) ? lanes : own;
  }

  private Loop.Timer afterRunning(long totalMs, Runnable action) {
    return context.loop().afterMicros(Math.max(0, totalMs * 1000 - ranMicros), action);
  }

  private long usedMs() {
    long sinceMicros = phase == Phase.RUNNING ? context.loop().nowMicros() - changedAtMicros : 0;
    return Math.round((ranMicros + sinceMicros) * slots() / 1000.0);
  }

  private static Outcome.Kind kindOf(Runner.Exit exit) {
    if (exit.peerFault() == null) {
      return Outcome.Kind.RAN;
    }
    return exit.mayHaveRun() ? Outcome.Kind.PEER_FAULT : Outcome.Kind.NOT_LAUNCHED;
  }

  private void end(Runner.Exit exit) {
    enter(Phase.ENDED);
    boolean killed = killedBecause != null;
    context.trace().runEnded(context.self(), taskId, assignment.attempt(), killed);
    onEnd.accept(
        this,
        new Outcome(
            assignment.task(),
            assignment.claim(),
            kindOf(exit),
            killed ? killedExitCode : exit.code(),
            exit.output(),
            killed ? killedBecause : exit.peerFault() != null ? exit.peerFault() : exit.reason(),
            startedAtMs,
            context.loop().wallMs(),
            usedMs(),
            exit.errors(),
            suspendedMicros / 1000,
            exit.cpuMs(),
            exit.peakMemoryMb()));
  }
}
