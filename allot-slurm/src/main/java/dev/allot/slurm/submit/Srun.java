package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.Result;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.client.OutputSink;
import dev.allot.client.terminal.LocalTerminal;
import dev.allot.client.terminal.SignalTraps;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Is srun outside a job. It sends the step as a job of its own and shows its output, or enters a
 * job for {@code --jobid} and {@code --pty}. See {@link StepPlanner} for the inside.
 */
public final class Srun implements SlurmProgram {
  private static final int KILLED = 143;
  private static final int INPUT_NOTICE_SECONDS = 5;

  /** The options that a job of its own leaves to its step. */
  private static final String OF_THE_STEP =
      "ntasks.*|cpus-per-.*|gpus.*|gres|overcommit|input|output|error|open-mode|label|kill-on-bad-exit|mpi|preserve-env";

  /**
   * The shell stays, as the program may close what it inherits, and outlasts the terminal's keys.
   */
  private static final String HOLDING_JOB =
      Allocation.HOLD
          + "trap : INT QUIT; ("
          + JobVisit.ON_TERMINAL
          + ") 9>&-\n"
          + Allocation.RELEASE;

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
    if (caller.variable(SlurmCaller.STEPS_VARIABLE).isPresent()
        && caller.variable("SLURM_JOB_ID").isPresent()) {
      throw new SlurmError("inside a job, use the srun that `allot slurm install` writes");
    }
    return runFromOutside(checked(given, caller));
  }

  /** Refuses what no step can do. */
  static SlurmOptions checked(SlurmOptions given, SlurmCaller caller) {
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
      caller.say("srun: warning: --wait is ignored: a step lasts until its last rank ends");
    }
    return options;
  }

  private int runFromOutside(SlurmOptions given) throws IOException {
    Optional<String> id = given.value("jobid");
    if (id.isPresent()
        && !given.typed().has("jobid")
        && !id.equals(caller.variable(Salloc.JOB_VARIABLE))) {
      throw new SlurmError(
          "a step starts only inside its job, or with --jobid; without SLURM_JOB_ID, srun sends a new job");
    }
    LocalTerminal terminal = given.has("pty") ? LocalTerminal.find() : null;
    if (given.has("pty") && terminal == null) {
      caller.say("srun: Not using a pseudo-terminal, disregarding --pty option");
    }
    SlurmOptions options = given.only(each -> !each.name().equals("pty"));
    if (id.isPresent()) {
      var visit = new JobVisit(caller, options, JobVisit.running(caller, id.orElseThrow()));
      return terminal == null ? visit.runStep() : visit.runOn(terminal, JobVisit.ON_TERMINAL);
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

  /** A job of its own has had its folder, variables and time limit from the pool already. */
  private String stepCode(SlurmOptions options) throws IOException {
    return JobShell.srun()
        + "export %s=1\n".formatted(StepPlanner.NO_OPTIONS_VARIABLE)
        + JobVisit.step(options.only(each -> each.name().matches(OF_THE_STEP)));
  }

  private int runAsJob(SlurmOptions given) throws IOException {
    SlurmOptions options = given.over(List.of(new SlurmOptions.Setting("no-requeue", "")));
    String program = options.operands().getFirst();
    var job = new SlurmSubmission(options, program.replaceFirst(".*/", ""), caller, this::warn);
    job.tag(SlurmTag.COMMAND, program);
    byte[] input = caller.inputIsDevice() || options.has("input") ? new byte[0] : wholeInput();
    Supplier<List<TaskRequest>> tasks = job.tasks(stepCode(options), options.operands(), input);
    SlurmSender sender = job.sender("srun");
    SlurmSender.Sent sent =
        sender.send(() -> List.of(tasks.get().getFirst().toBuilder().followed(true).build()));
    String id = requireNonNull(sent.first().id());
    try (var traps = new SignalTraps()) {
      traps.trap("USR1", () -> passOn(id, "USR1"));
      return sender.cancellingIfStopped(() -> follow(id));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private void passOn(String id, String signal) {
    try {
      var _ = caller.client().signal(id, new TaskSignal(signal, SlurmCluster.STEPS));
    } catch (ApiException e) {
      caller.say("srun: error: cannot pass on SIG" + signal + ": " + e.error().message());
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
