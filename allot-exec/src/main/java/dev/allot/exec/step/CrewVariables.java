package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import dev.allot.env.Crew;
import dev.allot.env.Runner;
import dev.allot.exec.cell.Command;
import dev.allot.exec.mount.CellFiles;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.submit.StepPlan;
import dev.allot.slurm.submit.StepPlanner;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What tells a task's first machine of its others, in the terms that MPI and PyTorch read. */
final class CrewVariables {
  /** In the cell. It has srun and scontrol for a task that sbatch has not sent. */
  static final String FOLDER = "bin";

  /** The port that the peer reserves for such a task. */
  static final String PORT = "ALLOT_RESERVED_PORT";

  /** It takes the place of mpirun's srun, as mpirun would wait for ever for one that only fails. */
  static final List<String> REFUSAL_OF_GENVALL =
      List.of(
          "/bin/sh",
          "-c",
          "echo \"srun: error: with -genvall, all ranks would get this machine's names of devices;"
              + " they get all other variables without it\" >&2; sleep 1; kill -KILL $PPID");

  /** The ids of jobs and of their elements are all lower. */
  private static final long FIRST_ID = 1_000_000_000_000_000_000L;

  private CrewVariables() {}

  static Map<String, String> of(Runner.Launch launch, Crew crew, CellFiles files)
      throws IOException {
    Map<String, String> given = requireNonNullElse(launch.process().env(), Map.of());
    String hosts = crew.mates().stream().map(Crew.Mate::host).collect(joining(","));
    List<Integer> slots = crew.mates().stream().map(Crew.Mate::slots).toList();
    Map<String, String> own = new HashMap<>();
    List.of("ALLOT_HOSTS", "SLURM_NODELIST", "SLURM_JOB_NODELIST")
        .forEach(name -> own.put(name, hosts));
    List.of("SLURM_NNODES", "SLURM_JOB_NUM_NODES")
        .forEach(name -> own.put(name, "" + slots.size()));
    own.put(StepPlanner.SLOTS_VARIABLE, Joiner.on(',').join(slots));
    own.put("SLURMD_NODENAME", crew.self().host());
    own.put("SLURM_LAUNCH_NODE_IPADDR", crew.self().address().host());
    if (!launch.deviceVariables().isEmpty()) {
      // MPICH's mpirun would give each rank this machine's names of devices. With these, it leaves
      // all variables to srun, which gives each machine its own.
      own.put("HYDRA_ENV", "none");
      own.put(
          "HYDRA_LAUNCHER_EXTRA_ARGS",
          ("--export=ALL --preserve-env " + given.getOrDefault("HYDRA_LAUNCHER_EXTRA_ARGS", ""))
              .strip());
    }
    boolean isJob = StepPlan.isJob(given);
    String cpus = isJob ? given.get("SLURM_CPUS_ON_NODE") : null;
    own.put(
        "SLURM_JOB_CPUS_PER_NODE",
        cpus == null ? HostList.counts(slots) : cpus + "(x" + slots.size() + ")");
    if (!isJob || !given.containsKey("SLURM_TASKS_PER_NODE")) {
      own.put("SLURM_TASKS_PER_NODE", HostList.counts(slots));
    }
    if (!isJob) {
      List.of("SLURM_JOB_ID", "SLURM_JOBID")
          .forEach(name -> own.put(name, "" + idOf(launch.taskId())));
      List.of("SLURM_NODEID", "SLURM_PROCID", "SLURM_LOCALID").forEach(name -> own.put(name, "0"));
      own.put(
          "SLURM_GPUS_ON_NODE",
          "" + launch.devices().getOrDefault(Runner.Launch.GPU, List.of()).size());
      own.put(
          "PATH",
          files.inside().resolve(FOLDER) + ":" + given.getOrDefault("PATH", Command.DEFAULT_PATH));
      String port = "" + MasterPort.findFree();
      own.put(PORT, port);
      own.put("MASTER_ADDR", given.getOrDefault("MASTER_ADDR", crew.self().host()));
      own.put("MASTER_PORT", given.getOrDefault("MASTER_PORT", port));
    }
    return own;
  }

  /** MPICH's option overrules {@code HYDRA_ENV}, and only its own command line shows it. */
  static boolean passesOnDevices(
      List<String> step, Map<String, String> ofJob, Supplier<List<Long>> pids) {
    return ofJob.containsKey("HYDRA_ENV")
        && ofJob.containsKey(StepPlanner.SLOTS_VARIABLE)
        && step.stream().anyMatch(word -> word.endsWith("hydra_pmi_proxy"))
        && pids.get().stream()
            .flatMap(pid -> ProcessHandle.of(pid).flatMap(each -> each.info().arguments()).stream())
            .flatMap(Arrays::stream)
            .anyMatch(word -> word.matches("--?g?envall"));
  }

  /**
   * Programs name their checkpoints by it, so it is the task's own, and the same in each attempt.
   * The parts of a task's id do not fit the 63 bits that a shell can count with.
   */
  private static long idOf(String taskId) {
    return FIRST_ID
        + Math.floorMod(Hashing.sha256().hashString(taskId, UTF_8).asLong(), 8 * FIRST_ID);
  }
}
