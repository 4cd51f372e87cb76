package dev.allot.worker;

import dev.allot.env.Context;
import dev.allot.env.Runner;
import dev.allot.spec.ProcessSpec;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets aside a peer that cannot launch commands, fails its health check or is suspected of {@link
 * Sickness}. It would otherwise swallow the whole backlog.
 */
final class LaunchHealth {
  private static final long FIRST_SET_ASIDE_MS = 1_000;
  private static final long MAX_SET_ASIDE_MS = 60_000;
  private static final String NO_CGROUP =
      OwnerMessage.Spare.NO_CPU_CGROUP
          + ", so a team that wants its share back there waits for tasks to end. Its log says why."
          + " It needs a cgroup to itself that it may write to, as from systemd's Delegate=yes, or"
          + " from a container whose /sys/fs/cgroup is writable";

  private final Context context;
  private final Runner runner;
  private final Sickness sickness;
  private boolean ranCommands;
  private boolean anyCommandRan;
  private @Nullable String reason;
  private long setAsideForMs;
  private long setAsideUntilMs = Long.MIN_VALUE;

  LaunchHealth(Context context, Runner runner, Sickness sickness) {
    this.context = context;
    this.runner = runner;
    this.sickness = sickness;
  }

  boolean setAside() {
    return pausesLaunches() || !runner.fit() || !sickness.open();
  }

  List<Integer> refusedLanes() {
    return sickness.refusedLanes();
  }

  private boolean pausesLaunches() {
    return context.loop().nowMs() < setAsideUntilMs;
  }

  /** Whether launches or commands keep failing, and none has yet shown this process to be sound. */
  boolean startsNothing() {
    return (!anyCommandRan && setAsideForMs > FIRST_SET_ASIDE_MS) || sickness.neverWorked();
  }

  /** Null if there is nothing that an operator should know. */
  @Nullable String trouble() {
    if (runner.healthFault() != null) {
      return runner.healthFault();
    }
    if (setAsideForMs > 0) {
      return "cannot start commands: " + reason;
    }
    if (!runner.stuck().isEmpty()) {
      return "cannot kill a process of task %s, which may wait for a file server, so its devices and memory stay taken"
          .formatted(runner.stuck().getFirst().taskId());
    }
    if (sickness.trouble() != null) {
      return sickness.trouble();
    }
    if (runner.gpuFault() != null) {
      return runner.gpuFault();
    }
    return runner.canSlow() || !ranCommands ? null : NO_CGROUP;
  }

  void launched(ProcessSpec process) {
    ranCommands |= !process.isSleep();
  }

  /** Launches that fail together count once. */
  void note(ProcessSpec process, Outcome outcome) {
    boolean sound =
        outcome.kind() == Outcome.Kind.DECLINED
            || outcome.kind() == Outcome.Kind.EVICTED
            || outcome.kind() == Outcome.Kind.PREEMPTED;
    if (outcome.kind() == Outcome.Kind.RAN) {
      anyCommandRan |= !process.isSleep();
      setAsideForMs = process.isSleep() ? setAsideForMs : 0;
    } else if (!sound && !pausesLaunches() && runner.healthFault() == null) {
      reason = outcome.reason();
      setAsideForMs = Math.clamp(2 * setAsideForMs, FIRST_SET_ASIDE_MS, MAX_SET_ASIDE_MS);
      setAsideUntilMs = context.loop().nowMs() + setAsideForMs;
      context.trace().log("set aside for " + setAsideForMs + " ms: " + reason);
    }
  }
}
