package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Result;
import dev.allot.api.TaskRequest;
import dev.allot.client.OutputSink;
import dev.allot.client.terminal.LocalTerminal;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Inside a job, prints the shell code that runs a step's ranks there. Elsewhere, runs that code as
 * a job of its own, and shows its output, or enters a job for {@code --jobid} and {@code --pty}.
 */
public final class Srun implements SlurmProgram {
  private static final int KILLED = 143;
  private static final int INPUT_NOTICE_SECONDS = 5;

  /** Whatever terminal the job's own shell has. */
  private static final String ON_OWN_TERMINAL = JobVisit.TERMINAL_STEP + "exec \"$@\"\n";

  /**
   * The shell stays, as the program may close what it inherits, and outlasts the terminal's keys.
   */
  private static final String HOLDING_JOB =
      Allocation.HOLD + "trap : INT QUIT; \"$@\" 9>&-\n" + Allocation.RELEASE;

  private final SlurmCaller caller;

  public Srun(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SubmitSyntax.ofSrun();
  }

  @Override
  public int run(SlurmOptions given) throws IOException {
    SlurmOptions options = withOnlyFiles(given);

    if (options.operands().isEmpty()) {
      throw new SlurmError("No command given to execute.");
    }
    if (!options.value("mpi").orElse("none").equals("none")) {
      throw SlurmError.unsupported(
          options.lastOf("mpi").orElseThrow().source(), "start an MPI program with mpirun");
    }
    if (options.operands().contains(":")) {
      throw SlurmError.unsupported("':' between programs", "give each its own srun");
    }
    if (!options.value("wait").orElse("0").equals("0")) {
      warn("--wait is ignored: a step lasts until its last rank ends");
    }

    Optional<String> ownJob =
        caller
            .variable(SlurmCaller.STEPS_VARIABLE)
            .filter(steps -> Files.isDirectory(Path.of(steps)))
            .flatMap(_ -> caller.variable("SLURM_JOB_ID"));
    if (ownJob.isEmpty()) {
      return runFromOutside(options);
    }
    if (options.has("jobid") && !options.value("jobid").equals(ownJob)) {
      throw new SlurmError("from inside a job, a step cannot start in another; use `allot exec`");
    }
    if (caller.variable(SlurmCaller.SHIMS_VARIABLE).isEmpty()) {
      throw new SlurmError("inside a job, use the srun that `allot slurm install` writes");
    }
    caller
        .out()
        .print(
            "#\nshift $(($# - "
                + options.operands().size()
                + "))\n"
                + (options.has("pty") ? ON_OWN_TERMINAL : stepCode(withinJob(options), true)));
    return 0;
  }

  private int runFromOutside(SlurmOptions given) throws IOException {
    Optional<String> id = given.value("jobid");
    if (id.isPresent()
        && !given.typed().has("jobid")
        && !id.equals(caller.variable(Salloc.JOB_VARIABLE))) {
      throw new SlurmError(
          "a step starts only inside its job, with that job's folder $%s; without SLURM_JOB_ID, srun sends a new job"
              .formatted(SlurmCaller.STEPS_VARIABLE));
    }
    LocalTerminal terminal = given.has("pty") ? LocalTerminal.find() : null;
    if (given.has("pty") && terminal == null) {
      caller.say("srun: Not using a pseudo-terminal, disregarding --pty option");
    }
    SlurmOptions options = given.only(each -> !each.name().equals("pty"));
    if (id.isPresent()) {
      var visit = new JobVisit(caller, options, JobVisit.running(caller, id.orElseThrow()));
      return terminal == null ? visit.runStep() : visit.runOn(terminal, "exec \"$@\"\n");
    }
    if (terminal == null) {
      return runAsJob(options);
    }
    String name = options.operands().getFirst().replaceFirst(".*/", "");
    return Allocation.hold(
        "srun", name, options, caller, held -> held.visit().runOn(terminal, HOLDING_JOB));
  }

  @Override
  public void warn(String line, SlurmCaller caller) {
    caller.say(line);
  }

  private void warn(String warning) {
    caller.say("srun: warning: " + warning);
  }

  /** For a stream, "all" is the default, and a number chooses one rank's. */
  private static SlurmOptions withOnlyFiles(SlurmOptions given) {
    List<String> streams = List.of("input", "output", "error");
    for (String stream : streams) {
      String value = given.value(stream).orElse("");
      if (value.matches("\\d{1,9}") && Integer.parseInt(value) < JobSize.of(given).tasks()) {
        throw SlurmError.unsupported(
            "--" + stream + " of one rank", "give each rank a file, with %t");
      }
    }
    return given.only(
        each ->
            !streams.contains(each.name())
                || !given.value(each.name()).orElseThrow().equalsIgnoreCase("all"));
  }

  private SlurmOptions withinJob(SlurmOptions given) {
    given
        .lastOf("begin", "dependency", "hold", "signal")
        .ifPresent(
            option -> {
              throw SlurmError.unsupported(option.source() + " for a step", "give it to sbatch");
            });
    boolean moreRanks = JobSize.of(given).tasks() > ofJob("SLURM_TASKS_PER_NODE");
    SlurmOptions own = given.only(each -> !each.source().equals("SLURM_CPUS_PER_TASK"));
    // More ranks may share the CPUs that the job asked for as one task.
    SlurmOptions options = moreRanks ? own : given;
    JobSize size = JobSize.of(options);
    boolean asksMore = moreRanks || own.has("cpus-per-task");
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
        "allot_ranks=%d allot_cpus=%d allot_gpus=%d allot_gpus_each=%d allot_ranks_per_gpu=%d allot_no_gpus=%b allot_preserve=%b allot_overlap=%b allot_label=%b allot_stop_all=%b allot_bar_mpi=%b allot_seconds=%d\n"
            .formatted(
                size.tasks(),
                size.cpus(),
                size.gpus(),
                options.has("gpus-per-task") ? size.gpus() / size.tasks() : 0,
                options.count("ntasks-per-gpu").orElse(0),
                size.gpus() == 0
                    && (options.lastOf("gpus", "gpus-per-node", "gpus-per-task").isPresent()
                        || options.value("gres").orElse("").matches("(?i)none|.*gpu.*")),
                options.has("preserve-env"),
                options.has("overlap"),
                options.has("label"),
                !options.value("kill-on-bad-exit").orElse("0").equals("0"),
                size.tasks() > 1 && !options.has("mpi"),
                inJob ? 60 * options.value("time").map(SlurmTimes::limitMinutes).orElse(0L) : 0);
    return settings
        + "allot_enter() {\n:\n"
        + (inJob ? surroundings(options) : "")
        + "}\n"
        + "allot_open_files() {\n:\n"
        + JobShell.redirections(options)
        + "}\n"
        + "allot_open_input() {\n:\n"
        + JobShell.input(options)
        + "}\n"
        + JobShell.resource("step.sh");
  }

  private String surroundings(SlurmOptions options) {
    var code = new StringBuilder(JobShell.umaskOf(caller).orElse(""));
    options
        .value("chdir")
        .ifPresent(
            folder ->
                code.append("CDPATH= cd -- ")
                    .append(ShellText.quoted(folder))
                    .append(" || exit\n"));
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

  private int runAsJob(SlurmOptions given) throws IOException {
    SlurmOptions options = given.over(List.of(new SlurmOptions.Setting("no-requeue", "")));
    String program = options.operands().getFirst();
    var job = new SlurmSubmission(options, program.replaceFirst(".*/", ""), caller, this::warn);
    job.tag(SlurmTag.COMMAND, program);
    byte[] input = caller.inputIsDevice() || options.has("input") ? new byte[0] : wholeInput();
    Supplier<List<TaskRequest>> tasks =
        job.tasks(stepCode(options, false), options.operands(), input);
    SlurmSender sender = job.sender("srun");
    SlurmSender.Sent sent =
        sender.send(() -> List.of(tasks.get().getFirst().toBuilder().followed(true).build()));
    try {
      return sender.cancellingIfStopped(() -> follow(requireNonNull(sent.first().id())));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Nothing tells a pipe whose writer is slow from one that will stay idle. */
  private byte[] wholeInput() throws IOException {
    var notice =
        CompletableFuture.runAsync(
            () ->
                caller.say(
                    "srun: waiting for the end of the input; if there is none, add --input=none"),
            CompletableFuture.delayedExecutor(INPUT_NOTICE_SECONDS, TimeUnit.SECONDS));
    try {
      return BatchScript.read(caller.in(), "The input");
    } finally {
      notice.cancel(false);
    }
  }

  private int follow(String id) {
    Result result;
    try {
      result =
          requireNonNull(
              caller
                  .patientClient()
                  .await(id, this::print, OutputSink.everyAttempt(caller.err()))
                  .result());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
}
