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
import org.jspecify.annotations.Nullable;

/** Runs a step in a job from outside it, with the caller's variables and folder, as Slurm does. */
record JobVisit(SlurmCaller caller, SlurmOptions options, SlurmJob job) {
  /** Shell code that becomes a step, on the terminal that it has. */
  static final String ON_TERMINAL = "allot_srun --pty -- \"$@\"\n";

  /** The caller's own would name another job's, or another machine's. */
  private static final String OF_THE_JOB =
      "TMPDIR|CUDA_VISIBLE_DEVICES|ALLOT_(FENCE|SCRATCH|IMAGE)|SLURM_(NNODES|NODELIST|TASKS_PER_NODE)";

  /** Has the shell code, which as an argument would push the user's words out of the audit log. */
  private static final String CODE_VARIABLE = "ALLOT_SLURM_ENTRY";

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
    String code = step(options.typed().only(each -> !each.name().matches("jobid|chdir")));
    try (RemoteCommand step = enter(caller.client(), code, null)) {
      return codeOf(foreground().run(step));
    }
  }

  /** Shell code that becomes a step with these options, and runs {@code "$@"} there. */
  static String step(SlurmOptions options) {
    List<String> words =
        options.settings().stream()
            .map(each -> "--" + each.name() + (each.value().isEmpty() ? "" : "=" + each.value()))
            .toList();
    return "allot_srun " + ShellText.words(words) + " -- \"$@\"\n";
  }

  /** {@code code} is bash, and runs {@code "$@"}. */
  int runOn(LocalTerminal terminal, String code) throws IOException {
    try (RemoteCommand step = enter(caller.client(), code, terminal.size())) {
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
    variables.put(
        CODE_VARIABLE, prologue + "unset " + CODE_VARIABLE + "\n" + JobShell.srun() + code);
    List<String> words =
        new ArrayList<>(List.of("/bin/bash", "-c", "eval \"$" + CODE_VARIABLE + "\"", "srun"));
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
