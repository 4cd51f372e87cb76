package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.Result;
import dev.allot.api.TaskRequest;
import dev.allot.client.OutputSink;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Inside a job, prints the shell code that runs a step's ranks there. Elsewhere, runs that code as
 * a job of its own, and shows its output.
 */
public final class Srun implements SlurmProgram {
  private static final int KILLED = 143;

  private final SlurmCaller caller;

  public Srun(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SubmitSyntax.ofSrun();
  }

  @Override
  public int run(SlurmOptions options) throws IOException {
    SubmitSyntax.screen(options, this::warn);
    if (options.operands().isEmpty()) {
      throw new SlurmError("No command given to execute.");
    }
    if (!options.value("mpi").orElse("none").equals("none")) {
      throw SlurmError.unsupported("--mpi", "start an MPI program with mpirun");
    }
    if (options.operands().contains(":")) {
      throw SlurmError.unsupported("':' between programs", "give each its own srun");
    }
    if (!options.value("wait").orElse("0").equals("0")) {
      warn("--wait is ignored: a step lasts until its last rank ends");
    }
    if (options.has("signal") && caller.variable("SLURM_JOB_ID").isPresent()) {
      throw SlurmError.unsupported("--signal for a step", "give it to sbatch");
    }
    Optional<String> ownJob =
        caller
            .variable("ALLOT_SLURM_STEPS")
            .filter(steps -> Files.isDirectory(Path.of(steps)))
            .flatMap(_ -> caller.variable("SLURM_JOB_ID"));
    if (options.has("jobid") && !options.value("jobid").equals(ownJob)) {
      throw SlurmError.unsupported("--jobid", "a step starts only from inside its job");
    }
    if (ownJob.isEmpty()) {
      return runAsJob(options);
    }
    caller
        .out()
        .print(
            "#\nshift $(($# - "
                + options.operands().size()
                + "))\n"
                + stepCode(withinJob(options), true));
    return 0;
  }

  private void warn(String warning) {
    caller.say("srun: warning: " + warning);
  }

  private SlurmOptions withinJob(SlurmOptions typed) {
    List<SlurmOptions.Setting> inherited = new ArrayList<>();
    for (String option : List.of("ntasks", "cpus-per-task", "gpus-per-task", "open-mode")) {
      boolean overridden =
          switch (option) {
            case "ntasks" -> typed.has("ntasks-per-node");
            // More ranks may share the CPUs that the job asked for as one task.
            case "cpus-per-task" -> typed.count("ntasks").orElse(1) > ofJob("SLURM_TASKS_PER_NODE");
            default -> false;
          };
      caller
          .variable("SLURM_" + option.toUpperCase(Locale.ROOT).replace('-', '_'))
          .filter(_ -> !overridden)
          .ifPresent(value -> inherited.add(new SlurmOptions.Setting(option, value)));
    }
    SlurmOptions options = typed.over(inherited);
    JobSize size = JobSize.of(options);
    boolean asksMore = typed.has("cpus-per-task") || size.tasks() > ofJob("SLURM_TASKS_PER_NODE");
    if (asksMore && size.cpus() > ofJob("SLURM_CPUS_ON_NODE")) {
      throw new SlurmError("Unable to create step: More processors requested than permitted");
    }
    if (size.gpus() > ofJob("SLURM_GPUS_ON_NODE")) {
      throw new SlurmError("Unable to create step: Invalid generic resource (gres) specification");
    }
    return options;
  }

  private int ofJob(String variable) {
    return caller
        .variable(variable)
        .filter(text -> text.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .orElse(0);
  }

  /** A job of its own has had its folder, variables and time limit from the pool already. */
  private String stepCode(SlurmOptions options, boolean inJob) throws IOException {
    JobSize size = JobSize.of(options);
    String settings =
        "allot_ranks=%d allot_cpus=%d allot_gpus=%d allot_gpus_each=%d allot_overlap=%b allot_label=%b allot_stop_all=%b allot_seconds=%d\n"
            .formatted(
                size.tasks(),
                size.cpus(),
                size.gpus(),
                options.has("gpus-per-task") ? size.gpus() / size.tasks() : 0,
                options.has("overlap"),
                options.has("label"),
                !options.value("kill-on-bad-exit").orElse("0").equals("0"),
                inJob ? 60 * options.value("time").map(SlurmTimes::limitMinutes).orElse(0L) : 0);
    return settings
        + "allot_enter() {\n:\n"
        + (inJob ? surroundings(options) : "")
        + "}\n"
        + "allot_open_files() {\n:\n"
        + JobShell.redirections(options)
        + "}\n"
        + JobShell.resource("step.sh");
  }

  private String surroundings(SlurmOptions options) {
    var code = new StringBuilder();
    options
        .value("chdir")
        .ifPresent(
            folder -> code.append("cd -- ").append(ShellText.quoted(folder)).append(" || exit\n"));
    options
        .count("cpus-per-task")
        .ifPresent(cpus -> code.append("export SLURM_CPUS_PER_TASK=").append(cpus).append('\n'));
    List<String> exports = ExportOption.entries(options);
    if (!ExportOption.passesAll(exports)) {
      caller.environment().keySet().stream()
          .filter(
              name ->
                  name.matches("(?!SLURM|ALLOT_|CUDA_VISIBLE_DEVICES|TMPDIR)[a-zA-Z_]\\w*")
                      && !exports.contains(name))
          .forEach(name -> code.append("export -n ").append(name).append('\n'));
    }
    exports.stream()
        .filter(entry -> entry.contains("="))
        .forEach(entry -> code.append("export ").append(ShellText.quoted(entry)).append('\n'));
    return code.toString();
  }

  private int runAsJob(SlurmOptions typed) throws IOException {
    List<SlurmOptions.Setting> defaults =
        new ArrayList<>(List.of(new SlurmOptions.Setting("no-requeue", "")));
    for (String option : List.of("account", "partition")) {
      String ending = option.toUpperCase(Locale.ROOT);
      caller
          .variable("SLURM_" + ending)
          .or(() -> caller.variable("SBATCH_" + ending))
          .ifPresent(value -> defaults.add(new SlurmOptions.Setting(option, value)));
    }
    SlurmOptions options = typed.over(defaults);
    String program = options.operands().getFirst();
    var job = new SlurmSubmission(options, program.replaceFirst(".*/", ""), caller, this::warn);
    job.tag(SlurmTag.COMMAND, program);
    byte[] input =
        caller.inputIsFed().getAsBoolean()
            ? BatchScript.read(caller.in(), "The input")
            : new byte[0];
    TaskRequest task = job.tasks(stepCode(options, false), options.operands(), input).getFirst();
    var onInterrupt = new Thread(() -> cancel(task));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      String id = requireNonNull(job.send(List.of(task.toBuilder().followed(true).build())).id());
      return follow(id, task);
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      } catch (IllegalStateException _) {
        // It is that hook which has ended the job.
      }
    }
  }

  private int follow(String id, TaskRequest task) throws IOException {
    Result result;
    try {
      result =
          requireNonNull(
              caller
                  .client()
                  .await(id, this::print, OutputSink.everyAttempt(caller.err()))
                  .result());
    } catch (IOException | ApiException e) {
      cancel(task);
      throw e;
    }
    if (result.reason() != null) {
      caller.say("srun: error: " + result.reason());
    }
    return requireNonNullElse(result.exitCode(), KILLED);
  }

  private void print(byte[] bytes) throws IOException {
    caller.out().write(bytes);
    if (caller.out().checkError()) {
      throw new IOException("Broken pipe");
    }
  }

  private void cancel(TaskRequest task) {
    try {
      var _ = caller.client().cancelJob(task.lane(), requireNonNull(task.job()));
    } catch (ApiException e) {
      caller.say("srun: error: job " + task.job() + " may still run: " + e.getMessage());
    }
  }
}
