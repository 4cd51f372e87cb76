package dev.allot.slurm.submit;

import dev.allot.api.ExecRequest;
import dev.allot.client.AllotClient;
import dev.allot.client.RemoteCommand;
import dev.allot.client.terminal.Foreground;
import dev.allot.client.terminal.LocalTerminal;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a step in a job from outside it, with the caller's variables and folder, as Slurm does. */
record JobVisit(SlurmCaller caller, SlurmOptions options, SlurmJob job) {
  /** A step with a terminal has only its first rank, and waits for no other step. */
  static final String TERMINAL_STEP =
      """
      allot_earlier=("$ALLOT_SLURM_STEPS"/step.*)
      allot_id=$((${#allot_earlier[@]} - 1))
      until command -p mkdir "$ALLOT_SLURM_STEPS/step.$allot_id" 2>/dev/null; do
        [[ -d $ALLOT_SLURM_STEPS/step.$((allot_id++)) ]] || exit 1
      done
      export SLURM_STEP_ID=$allot_id SLURM_STEPID=$allot_id
      """;

  /** The caller's own would name another job's, or another machine's. */
  private static final String OF_THE_JOB =
      "TMPDIR|CUDA_VISIBLE_DEVICES|ALLOT_(FENCE|SCRATCH|IMAGE)";

  static SlurmJob running(SlurmCaller caller, String id) {
    var jobs = new SlurmJobs(caller.client());
    List<SlurmJob> found = jobs.withIds(List.of(jobs.resolveOne(SlurmJobId.parse(id))));
    String problem;
    if (found.size() != 1) {
      problem = found.isEmpty() ? "Invalid job id specified" : "name one element, as JOB_INDEX";
    } else if (!found.getFirst().isFromSlurm()) {
      problem = "it was not sent by sbatch; use `allot exec`";
    } else if (found.getFirst().state().hasEnded()) {
      problem = "Job/step already completing or completed";
    } else if (!found.getFirst().state().isOnAPeer()) {
      problem = "Job is pending execution";
    } else {
      return found.getFirst();
    }
    throw new SlurmError("Unable to create step for job " + id + ": " + problem);
  }

  /** The job's own srun runs it, so it is like any other step there. */
  int runStep() throws IOException {
    String shims =
        caller
            .variable(SlurmCaller.SHIMS_VARIABLE)
            .orElseThrow(
                () ->
                    new SlurmError("for --jobid, use the srun that `allot slurm install` writes"));
    Stream<String> typed =
        options.typed().settings().stream()
            .filter(each -> !each.name().matches("jobid|chdir"))
            .map(each -> "--" + each.name() + (each.value().isEmpty() ? "" : "=" + each.value()));
    String srun = ShellText.words(Stream.concat(Stream.of(shims + "/srun"), typed).toList());
    try (RemoteCommand step = enter(caller.client(), "exec " + srun + " -- \"$@\"\n", null)) {
      return codeOf(foreground().run(step));
    }
  }

  /** {@code code} is bash, and runs {@code "$@"}. */
  int runOn(LocalTerminal terminal, String code) throws IOException {
    try (RemoteCommand step = enter(caller.client(), TERMINAL_STEP + code, terminal.size())) {
      return codeOf(foreground().runOn(terminal, step));
    }
  }

  /** The variables that a job's script sets are not the task's, so its prologue comes first. */
  RemoteCommand enter(AllotClient client, String code, ExecRequest.@Nullable WindowSize terminal)
      throws IOException {
    Map<String, String> variables = ExportOption.variables(options, caller, _ -> {});
    String prologue =
        JobShell.prologue(caller, "allot_element=" + job.rawId() + "\n", variables.get("TMPDIR"));
    variables.keySet().removeIf(name -> name.matches(OF_THE_JOB));
    caller.variable("TERM").ifPresent(name -> variables.putIfAbsent("TERM", name));
    List<String> words = new ArrayList<>(List.of("/bin/bash", "-c", prologue + code, "srun"));
    job.indexes().forEach(index -> words.add(index.toString()));
    words.addAll(options.operands());
    String folder = caller.folder().resolve(options.value("chdir").orElse("")).toString();
    return client.exec(job.task(), new ExecRequest(words, variables, folder, terminal));
  }

  private Foreground foreground() {
    return new Foreground(caller.in(), failing(caller.out()), failing(caller.err()));
  }

  /** A PrintStream hides that its reader has gone, and the step would never end. */
  private static OutputStream failing(PrintStream stream) {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        stream.write(bytes, from, length);
        if (stream.checkError()) {
          throw new IOException("Broken pipe");
        }
      }
    };
  }

  private int codeOf(RemoteCommand.Exit exit) {
    if (!exit.reason().isEmpty()) {
      caller.say("srun: error: " + exit.reason());
    }
    return exit.code();
  }
}
