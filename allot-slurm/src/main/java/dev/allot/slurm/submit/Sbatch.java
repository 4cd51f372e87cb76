package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Submits a script. Its options outrank the SBATCH_ variables, and those its own lines. */
public final class Sbatch implements SlurmProgram {
  /** Each option that a variable can give, with that variable's ending if it is not the same. */
  private static final List<String> FROM_VARIABLES =
      List.of(
          "account",
          "array:ARRAY_INX",
          "constraint",
          "cpus-per-gpu",
          "error",
          "exclusive",
          "export",
          "gpus",
          "gpus-per-node",
          "gpus-per-task",
          "gres",
          "input",
          "job-name",
          "mem:MEM_PER_NODE",
          "mem-per-cpu",
          "mem-per-gpu",
          "no-requeue",
          "open-mode",
          "output",
          "partition",
          "requeue",
          "signal",
          "time:TIMELIMIT",
          "wait");

  private final SlurmCaller caller;
  private final List<String> warnings = new ArrayList<>();
  private final SlurmSyntax syntax = SubmitSyntax.ofSbatch();

  public Sbatch(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return syntax;
  }

  @Override
  public int run(SlurmOptions typed) throws IOException {
    Optional<Path> file = typed.operands().stream().findFirst().map(caller.folder()::resolve);
    BatchScript script = new BatchScript(bytesOf(typed, file.orElse(null)));
    SlurmOptions given = typed.over(fromVariables()).over(script.directives(syntax, this::warn));
    SlurmOptions options =
        given.over(
            List.of(
                new SlurmOptions.Setting(survivesARestart(given) ? "requeue" : "no-requeue", ""),
                new SlurmOptions.Setting("input", "/dev/null"),
                new SlurmOptions.Setting(
                    "output", given.has("array") ? "slurm-%A_%a.out" : "slurm-%j.out")));
    SubmitSyntax.screen(options, this::warn);

    String name =
        file.map(path -> String.valueOf(path.getFileName()))
            .orElse(typed.has("wrap") ? "wrap" : "sbatch");
    var job = new SlurmSubmission(options, name, caller, this::warn);
    file.ifPresent(path -> job.tag(SlurmTag.COMMAND, path.normalize()));
    String code =
        "command -p cat >\"$allot_script\" || exit\n"
            + JobShell.redirections(options)
            + "exec "
            + ShellText.words(script.interpreter())
            + " \"$allot_script\" \"$@\"\n";
    byte[] bytes =
        caller
            .variable(SlurmCaller.SHIMS_VARIABLE)
            .map(script::bytesKeepingOnPath)
            .orElseGet(script::bytes);
    List<TaskRequest> tasks = job.tasks(code, typed.operands().stream().skip(1).toList(), bytes);
    if (options.has("test-only")) {
      warnings.forEach(caller::say);
      caller.say("sbatch: the job would go to lane " + tasks.getFirst().lane());
      return 0;
    }

    long id = requireNonNull(job.send(tasks).jobId());
    announce(id, options);
    return options.has("wait") ? await(id, tasks) : 0;
  }

  /**
   * Of both streams together, batchtools takes the fourth word for the id, and Snakemake the last.
   */
  private void announce(long id, SlurmOptions options) {
    boolean quiet = options.has("quiet");
    boolean inLine =
        caller.readsBothAsOne() && !warnings.isEmpty() && !quiet && !options.has("parsable");
    if (!inLine) {
      warnings.forEach(caller::say);
    }
    if (options.has("parsable")) {
      caller.out().println(id);
    } else if (!quiet) {
      String rest = inLine ? " (" + String.join("; ", warnings) + ") " + id : "";
      caller.out().println("Submitted batch job " + id + SlurmCaller.printable(rest));
    }
    caller.out().flush();
  }

  /**
   * Started again, a job of Snakemake 7 takes its half-written output for finished, and succeeds.
   */
  private static boolean survivesARestart(SlurmOptions options) {
    return !options.value("wrap").orElse("").contains(" --slurm-jobstep");
  }

  private void warn(String warning) {
    warnings.add("sbatch: warning: " + warning);
  }

  private byte[] bytesOf(SlurmOptions typed, @Nullable Path file) throws IOException {
    if (typed.has("wrap")) {
      if (file != null) {
        throw new SlurmError("Script arguments not permitted with --wrap option");
      }
      return ("#!/bin/sh\n:\n" + typed.value("wrap").orElseThrow() + "\n").getBytes(UTF_8);
    }
    if (file == null) {
      return BatchScript.read(caller.in(), "The script");
    }
    try (InputStream in = new FileInputStream(file.toFile())) {
      return BatchScript.read(new BufferedInputStream(in), "The script");
    } catch (IOException _) {
      throw new SlurmError("Unable to open file " + typed.operands().getFirst());
    }
  }

  private List<SlurmOptions.Setting> fromVariables() {
    List<SlurmOptions.Setting> settings = new ArrayList<>();
    for (String entry : FROM_VARIABLES) {
      List<String> parts = List.of(entry.split(":", -1));
      caller
          .variable("SBATCH_" + parts.getLast().toUpperCase(Locale.ROOT).replace('-', '_'))
          .ifPresent(value -> settings.add(new SlurmOptions.Setting(parts.getFirst(), value)));
    }
    return settings;
  }

  /** Gives the highest exit code, where a job that was killed or never ran counts as 1. */
  private int await(long id, List<TaskRequest> tasks) {
    int highest = 0;
    String cursor = null;
    for (int left = tasks.size(); left > 0; ) {
      ResultPage page =
          caller
              .client()
              .results(
                  tasks.getFirst().lane(), tasks.getFirst().job(), cursor, Duration.ofSeconds(5));
      for (Task task : page.tasks()) {
        if (task.state() != Task.State.SUCCEEDED) {
          highest =
              Math.max(
                  highest,
                  Math.max(1, requireNonNull(SlurmJob.of(task, id, Map.of()).end()).code()));
        }
      }
      left -= page.tasks().size();
      cursor = page.next();
    }
    return highest;
  }
}
