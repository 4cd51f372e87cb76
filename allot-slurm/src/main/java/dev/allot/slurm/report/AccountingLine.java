package dev.allot.slurm.report;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Step;
import dev.allot.api.Task;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's own line, or that of a step.
 *
 * @param step null for the job's script, which Slurm calls the batch step
 */
record AccountingLine(SlurmJob job, boolean isStep, @Nullable Step step) {
  /** {@code running} is the job's task, as its worker has just described it. */
  static List<AccountingLine> allOf(SlurmJob job, @Nullable Task running) {
    List<AccountingLine> lines = new ArrayList<>(List.of(new AccountingLine(job, false, null)));
    if (job.startedAtMs() != null) {
      lines.add(new AccountingLine(job, true, null));
      List<Step> steps =
          job.end() != null ? job.end().steps() : running == null ? null : running.steps();
      requireNonNullElse(steps, List.<Step>of())
          .forEach(step -> lines.add(new AccountingLine(job, true, step)));
    }
    return lines;
  }

  String suffix() {
    return !isStep ? "" : step == null ? ".batch" : "." + step.number();
  }

  String name() {
    return !isStep ? job.name() : step == null ? "batch" : step.name();
  }

  SlurmState state() {
    SlurmJob.End end = job.end();
    if (step == null) {
      boolean killed = end != null && end.signal() != 0 && job.state() != SlurmState.OUT_OF_MEMORY;
      return isStep && killed ? SlurmState.CANCELLED : job.state();
    }
    Integer code = step.exitCode();
    if (endedAtMs() == null) {
      return SlurmState.RUNNING;
    } else if (code != null && code == 0) {
      return SlurmState.COMPLETED;
    }
    boolean killed = code == null || code == 128 + 9 || code == 128 + 15;
    return !killed
        ? SlurmState.FAILED
        : job.state() == SlurmState.OUT_OF_MEMORY ? job.state() : SlurmState.CANCELLED;
  }

  /** Slurm lays a signal that it sent itself to the step, and not to the job. */
  String exitCode() {
    if (step != null) {
      return step.exitCode() != null ? step.exitCode() + ":0" : endedAtMs() == null ? "0:0" : "0:9";
    }
    boolean stopped = job.state() == SlurmState.TIMEOUT || job.state() == SlurmState.CANCELLED;
    return stopped && !isStep ? "0:0" : job.exitCode();
  }

  @Nullable Long startedAtMs() {
    return step == null ? job.startedAtMs() : Long.valueOf(step.startedAtMs());
  }

  @Nullable Long endedAtMs() {
    return step == null || step.finishedAtMs() == null ? job.endedAtMs() : step.finishedAtMs();
  }

  long elapsedSeconds() {
    long untilMs = requireNonNullElse(endedAtMs(), System.currentTimeMillis());
    return Math.max(0, untilMs - requireNonNullElse(startedAtMs(), untilMs)) / 1000;
  }

  long cpus() {
    return step == null ? job.cpus() : step.cpus();
  }

  /** The job's is the sum of its steps'. */
  long cpuMs() {
    if (step != null) {
      return requireNonNullElse(step.cpuMs(), 0L);
    }
    SlurmJob.End end = job.end();
    if (end == null) {
      return 0;
    }
    long ofSteps =
        end.steps().stream().mapToLong(each -> requireNonNullElse(each.cpuMs(), 0L)).sum();
    return isStep ? Math.max(0, end.cpuMs() - ofSteps) : end.cpuMs();
  }
}
