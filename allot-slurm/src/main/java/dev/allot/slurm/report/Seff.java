package dev.allot.slurm.report;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import java.util.List;
import java.util.Locale;

/** Sets what a job has used beside what it asked for. */
public final class Seff implements SlurmProgram {
  private final SlurmCaller caller;

  public Seff(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of("JOB", "debug,d", "");
  }

  @Override
  public int run(SlurmOptions options) {
    if (options.operands().size() != 1) {
      throw new SlurmError("Usage: seff JOB");
    }
    var pool = new SlurmJobs(caller.client());
    SlurmJobId id = pool.resolveOne(SlurmJobId.parse(options.operands().getFirst()));
    List<SlurmJob> found = SlurmJob.inOrder(pool.withIds(List.of(id)));
    if (found.isEmpty()) {
      throw new SlurmError("Job not found.", 2);
    }
    // An array's own id stands for its last element.
    SlurmJob job = found.getLast();
    SlurmJob.End end = job.end();
    print("Job ID: %s", job.rawId());
    if (job.inArray()) {
      print("Array Job ID: %s", job.id());
    }
    print("Cluster: %s", SlurmCluster.NAME);
    print("User/Group: %s/%s", job.user(), job.lane());
    print("State: %s%s", job.state(), end == null ? "" : " (exit code " + end.code() + ")");
    print("Cores: %d", job.cpus());
    Task running = job.state().isOnAPeer() ? caller.client().task(job.task()) : null;
    long askedMb = job.number(SlurmTag.MEMORY_MB, 0);
    if (running != null && running.cpuMs() != null) {
      long peakMb = requireNonNullElse(running.peakMemoryMb(), 0L);
      printUse(job, running.cpuMs(), peakMb, requireNonNullElse(running.memoryLimitMb(), askedMb));
    } else if (end != null && end.cpuMs() + end.peakMemoryMb() > 0) {
      printUse(job, end.cpuMs(), end.peakMemoryMb(), askedMb);
    } else {
      print("Efficiency not available, as the job's use has not been measured.");
    }
    return 0;
  }

  private void printUse(SlurmJob job, long cpuMs, long peakMb, long askedMb) {
    long untilMs = requireNonNullElse(job.endedAtMs(), System.currentTimeMillis());
    long coreMs =
        job.cpus() * Math.max(1, untilMs - requireNonNullElse(job.startedAtMs(), untilMs));
    print("CPU Utilized: %s", SlurmTimes.full(cpuMs / 1000));
    print(
        "CPU Efficiency: %.2f%% of %s core-walltime",
        100.0 * cpuMs / coreMs, SlurmTimes.full(coreMs / 1000));
    print("Job Wall-clock time: %s", SlurmTimes.full(job.elapsedSeconds()));
    print("Memory Utilized: %s", size(peakMb));
    if (askedMb > 0) {
      print("Memory Efficiency: %.2f%% of %s", 100.0 * peakMb / askedMb, size(askedMb));
    }
    if (job.restarts() > 0 && job.end() != null) {
      print("WARNING: the CPU time may include that of the job's earlier starts.");
    }
  }

  private static String size(long mb) {
    return String.format(
        Locale.ROOT, mb < 1024 ? "%.2f MB" : "%.2f GB", mb < 1024 ? mb : mb / 1024.0);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void print(String format, Object... values) {
    caller.out().println(SlurmCaller.printable(String.format(Locale.ROOT, format, values)));
  }
}
