package dev.allot.worker;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.TaskId;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One claim at its worker, from its arrival to its outcome. It meters the run by the monotonic
 * clock, leaving out time spent frozen.
 */
final class Execution {
  private static final int KILLED_EXIT_CODE = 137;
  private static final int TIME_LIMIT_EXIT_CODE = 124;

  final int shard;
  final Assignment assignment;
  final long arrivedAtMs;

  private final Context context;
  private final BiConsumer<Execution, Outcome> onEnd;
  private Phase phase = Phase.HELD;
  private String taskId = "";
  private long startedAtMs;
  private long resumedAtMicros;
  private long ranMicros;
  private Loop.@Nullable Timer timer;
  private Runner.@Nullable Run process;
  private @Nullable String killedBecause;
  private int killedExitCode;

  /** HELD to RUNNING, then between RUNNING and FROZEN, then ENDED. */
  private enum Phase {
    HELD,
    RUNNING,
    FROZEN,
    ENDED
  }

  Execution(
      Context context, int shard, Assignment assignment, BiConsumer<Execution, Outcome> onEnd) {
    this.context = context;
    this.shard = shard;
    this.assignment = assignment;
    this.onEnd = onEnd;
    arrivedAtMs = context.loop().nowMs();
  }

  int slots() {
    return assignment.request().slotsOrDefault();
  }

  boolean started() {
    return phase != Phase.HELD;
  }

  void start(Runner runner) {
    checkState(phase == Phase.HELD, "a claim starts once");
    checkState(assignment.allowanceMs() > 0, "a task starts only with allowance");
    taskId = new TaskId(shard, assignment.task()).toString();
    startedAtMs = context.loop().wallMs();
    context.trace().runStarted(context.self(), taskId, assignment.attempt(), assignment.request());
    resume();
    if (assignment.request().command() != null) {
      process =
          runner.start(
              new Runner.Launch(
                  taskId, assignment.attempt(), assignment.request(), 0, null, runner.memoryMb()),
              this::end);
    }
  }

  void freeze() {
    if (phase == Phase.RUNNING) {
      suspend(Phase.FROZEN);
      if (process != null) {
        process.freeze();
      }
    }
  }

  void thaw() {
    if (phase == Phase.FROZEN) {
      resume();
      if (process != null) {
        process.thaw();
      }
    }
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

  private void resume() {
    phase = Phase.RUNNING;
    resumedAtMicros = context.loop().nowMicros();
    Long sleepMs = assignment.request().sleepMs();
    Long limitMs = assignment.request().timeLimitMs();
    if (sleepMs != null && (limitMs == null || sleepMs <= limitMs)) {
      timer = afterRunning(sleepMs, () -> end(Runner.Exit.of(0, "slept " + sleepMs + " ms\n")));
    } else if (limitMs != null) {
      timer =
          afterRunning(
              limitMs,
              () -> kill("over its time limit of " + limitMs + " ms", TIME_LIMIT_EXIT_CODE));
    }
  }

  private Loop.Timer afterRunning(long totalMs, Runnable action) {
    return context.loop().afterMicros(Math.max(0, totalMs * 1000 - ranMicros), action);
  }

  private void suspend(Phase next) {
    if (phase == Phase.RUNNING) {
      ranMicros += context.loop().nowMicros() - resumedAtMicros;
    }
    if (timer != null) {
      timer.cancel();
    }
    phase = next;
  }

  private static Outcome.Kind kindOf(Runner.Exit exit) {
    if (exit.peerFault() == null) {
      return Outcome.Kind.RAN;
    }
    return exit.mayHaveRun() ? Outcome.Kind.PEER_FAULT : Outcome.Kind.NOT_LAUNCHED;
  }

  private void end(Runner.Exit exit) {
    suspend(Phase.ENDED);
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
            Math.round(ranMicros * slots() / 1000.0)));
  }
}
