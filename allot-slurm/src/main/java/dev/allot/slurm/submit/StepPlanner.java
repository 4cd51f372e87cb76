package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.HostNames;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Is srun inside a job. It runs in the job's peer, and only checks the step and plans it. */
public final class StepPlanner implements SlurmProgram {
  /** If it is set, the options are complete, and no variable stands for one. */
  public static final String NO_OPTIONS_VARIABLE = "ALLOT_SLURM_AS_TYPED";

  /** The slots on each machine of a job that has several. */
  public static final String SLOTS_VARIABLE = "ALLOT_SLURM_SLOTS";

  /** A rank gets these of the job's variables, even if the script has removed them. */
  private static final String OF_THE_JOB =
      "SLURM_(JOB_.*|SUBMIT_.*|CLUSTER_NAME|[CG]PUS_ON_NODE|TASKS_PER_NODE|NODELIST)|ALLOT_SLURM_(SRUN|SLOTS)";

  private final SlurmCaller caller;
  private final Map<String, String> variables;
  private final Map<String, String> ofJob;
  private final IntSupplier numbers;
  private @Nullable StepPlan plan;

  public StepPlanner(
      SlurmCaller caller,
      Map<String, String> variables,
      Map<String, String> ofJob,
      IntSupplier numbers) {
    this.caller = caller;
    this.variables = new TreeMap<>(variables);
    this.ofJob = ofJob;
    this.numbers = numbers;
  }

  /** Null if there is no step to run. */
  public @Nullable StepPlan plan() {
    return plan;
  }

  @Override
  public SlurmSyntax syntax() {
    return SubmitSyntax.ofSrun();
  }

  @Override
  public int run(SlurmOptions given) throws IOException {
    SlurmOptions options = withinJob(withWholeNames(Srun.checked(given, caller)));
    // The first line is the mask, and the rest is what CallersLimits reads.
    String limits = requireNonNullElse(variables.remove(CallersLimits.VARIABLE), "");
    String umask = limits.lines().findFirst().filter(mask -> mask.matches("[0-7]+")).orElse("022");
    String settings =
        JobShell.umaskOf(caller).orElse("umask " + umask + "\n")
            + CallersLimits.inShell(options, limits);
    String folder = absolute(variables.getOrDefault("PWD", "/"), options.value("chdir").orElse(""));
    setVariables(options, variables.getOrDefault("SLURM_JOB_ID", ""));
    if (cpus().size() > 1) {
      // Only the first machine has made it so far.
      settings += "[[ -d ${TMPDIR:-/} ]] || command -p mkdir -p \"$TMPDIR\"\n";
    }
    plan = new StepPlan(options, variables, folder, settings, hosts(), cpus(), numbers);
    return 0;
  }

  /** Open MPI, for one, cuts the domain off the names that it passes. */
  private SlurmOptions withWholeNames(SlurmOptions given) {
    List<String> known =
        hosts().isEmpty() ? List.of(variables.getOrDefault("SLURMD_NODENAME", "")) : hosts();
    List<SlurmOptions.Setting> settings = new ArrayList<>();
    for (SlurmOptions.Setting each : given.settings()) {
      String value =
          each.name().matches("nodelist|exclude")
              ? String.join(",", HostNames.resolveAll(HostList.expand(each.value()), known))
              : each.value();
      settings.add(new SlurmOptions.Setting(each.name(), value, each.source()));
    }
    return new SlurmOptions(settings, given.operands());
  }

  static String absolute(String folder, String path) {
    return path.isEmpty() ? folder : path.startsWith("/") ? path : folder + "/" + path;
  }

  SlurmOptions withinJob(SlurmOptions asked) {
    // A step has all the job's machines, unless it names some.
    SlurmOptions given =
        asked.has("nodelist") || asked.has("exclude")
            ? asked.only(each -> !each.name().equals("nodes") || each.source().startsWith("--"))
            : asked;
    if (!given.has("nodes") && !given.has("nodelist")) {
      List<String> excluded = HostList.expand(given.value("exclude").orElse(""));
      long left =
          excluded.isEmpty()
              ? cpus().size()
              : Math.max(1, hosts().stream().filter(host -> !excluded.contains(host)).count());
      given =
          given.over(List.of(new SlurmOptions.Setting("nodes", "" + left, "SLURM_JOB_NUM_NODES")));
    }
    String job = variables.getOrDefault("SLURM_JOB_ID", "");
    if (!given.value("jobid").orElse(job).equals(job)) {
      throw new SlurmError("from inside a job, a step cannot start in another; use `allot exec`");
    }
    given
        .lastOf("begin", "dependency", "hold", "signal")
        .ifPresent(
            option -> {
              throw SlurmError.unsupported(option.source() + " for a step", "give it to sbatch");
            });
    boolean moreRanks = JobSize.of(given).tasksOn(0) > ofJob("SLURM_TASKS_PER_NODE");
    SlurmOptions own = given.only(each -> !each.source().equals("SLURM_CPUS_PER_TASK"));
    // More ranks may share the CPUs that the job asked for as one task.
    SlurmOptions options = moreRanks ? own : given;
    JobSize size = JobSize.of(options);
    boolean asksMore = moreRanks || own.has("cpus-per-task");
    if (size.machines() > cpus().size()) {
      throw new SlurmError(
          "Unable to create step: it asks for %d nodes, and the job has %d"
              .formatted(size.machines(), cpus().size()));
    }
    if (asksMore && size.cpus() > Collections.max(cpus())) {
      throw new SlurmError("Unable to create step: More processors requested than permitted");
    }
    if (size.gpus() > ofJob("SLURM_GPUS_ON_NODE")) {
      throw new SlurmError("Unable to create step: Invalid generic resource (gres) specification");
    }
    return options;
  }

  /** Those of each machine. */
  private List<Integer> cpus() {
    List<String> slots =
        SlurmOptions.split(
            ofJob.getOrDefault(SLOTS_VARIABLE, ofJob.getOrDefault("ALLOT_SLOTS", "0")));
    return slots.stream()
        .map(
            each ->
                ofJob.containsKey("SLURM_CPUS_ON_NODE")
                    ? ofJob("SLURM_CPUS_ON_NODE")
                    : numberIn(each))
        .toList();
  }

  /** Empty if the job has one machine. */
  private List<String> hosts() {
    return ofJob.containsKey(SLOTS_VARIABLE)
        ? SlurmOptions.split(ofJob.getOrDefault("ALLOT_HOSTS", ""))
        : List.of();
  }

  private int ofJob(String variable) {
    return numberIn(ofJob.getOrDefault(variable, ""));
  }

  /** Of a list of counts, the first. */
  private static int numberIn(String counts) {
    String text = counts.replaceFirst("[(,].*", "");
    return text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
  }

  private void setVariables(SlurmOptions options, String job) throws IOException {
    variables.remove(NO_OPTIONS_VARIABLE);
    variables.remove(SlurmCaller.SHIMS_VARIABLE);
    List<String> exports = ExportOption.entries(options);
    if (!ExportOption.passesAll(exports)) {
      variables
          .keySet()
          .removeIf(
              name ->
                  name.matches("(?!SLURM|ALLOT_|CUDA_VISIBLE_DEVICES|TMPDIR)[a-zA-Z_]\\w*")
                      && !exports.contains(name));
    }
    ofJob.forEach(
        (name, value) -> {
          if (name.matches(OF_THE_JOB)) {
            variables.putIfAbsent(name, value);
          }
        });
    String host = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    List.of("SLURMD_NODENAME", "SLURM_NODELIST", "SLURM_JOB_NODELIST")
        .forEach(name -> variables.putIfAbsent(name, host));
    variables.put("SLURM_JOB_NUM_NODES", "" + cpus().size());
    options
        .typed()
        .value("ntasks-per-node")
        .ifPresent(each -> variables.put("SLURM_NTASKS_PER_NODE", each));
    List.of("SLURM_CPUS_ON_NODE", "SLURM_JOB_CPUS_PER_NODE")
        .forEach(name -> variables.putIfAbsent(name, "" + cpus().getFirst()));

    variables.putIfAbsent("SLURM_JOBID", job);
    options
        .count("cpus-per-task")
        .ifPresent(cpus -> variables.put("SLURM_CPUS_PER_TASK", cpus.toString()));
    for (String entry : exports) {
      String[] parts = entry.split("=", 2);
      if (parts.length == 2 && !parts[0].isEmpty()) {
        variables.put(parts[0], parts[1]);
      }
    }
  }
}
