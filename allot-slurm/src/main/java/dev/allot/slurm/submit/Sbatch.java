package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Submits a script. Its options outrank the SBATCH_ variables, and those its own lines. */
public final class Sbatch implements SlurmProgram {
  /** How Snakemake starts one of its jobs, under --slurm, --cluster and --cluster-sync alike. */
  private static final Pattern SNAKEMAKE_JOB =
      Pattern.compile("(?s)\\s-m snakemake\\s.*?\\s--mode\\s");

  private final SlurmCaller caller;
  private final Set<String> warnings = new LinkedHashSet<>();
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
    SlurmOptions given = typed.over(script.directives(syntax, this::warn));
    SlurmOptions options =
        given.over(
            List.of(
                new SlurmOptions.Setting(survivesARestart(script) ? "requeue" : "no-requeue", ""),
                new SlurmOptions.Setting("input", "/dev/null"),
                new SlurmOptions.Setting(
                    "output", given.has("array") ? "slurm-%A_%a.out" : "slurm-%j.out")));
    syntax.screen(options).forEach(this::warn);
    if (options.value("kill-on-invalid-dep").orElse("").equalsIgnoreCase("no")) {
      warn("--kill-on-invalid-dep=no is ignored: a job that can never start is cancelled");
    }

    String name =
        file.map(path -> String.valueOf(path.getFileName()))
            .orElse(typed.has("wrap") ? "wrap" : "sbatch");
    var job = new SlurmSubmission(options, name, caller, this::warn);
    file.ifPresent(path -> job.tag(SlurmTag.COMMAND, path.normalize()));
    String code =
        "command -p cat >\"$allot_script\" || exit\n"
            + JobShell.redirectionsOfScript(options)
            + "exec %d>&2\n".formatted(SlurmSubmission.KILL_NOTE_FD)
            + JobShell.input(options)
            + JobShell.execBehindRelays(
                ShellText.words(script.interpreter()) + " \"$allot_script\" \"$@\"");
    byte[] bytes =
        caller
            .variable(SlurmCaller.SHIMS_VARIABLE)
            .map(script::bytesKeepingOnPath)
            .orElseGet(script::bytes);
    Supplier<List<TaskRequest>> tasks =
        job.tasks(code, typed.operands().stream().skip(1).toList(), bytes);
    if (options.has("test-only")) {
      String lane = tasks.get().getFirst().lane();
      warnings.forEach(caller::say);
      caller.say("sbatch: the job would go to lane " + lane);
      return 0;
    }

    SlurmSender.Sent sent = job.sender("sbatch").send(tasks);
    long id = requireNonNull(sent.first().jobId());
    announce(id, options);
    return options.has("wait")
        ? await(id, sent.tasks().getFirst(), Math.max(1, job.indexes().size()))
        : 0;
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
    if (caller.out().checkError()) {
      caller.say("sbatch: warning: job " + id + " was sent, but its id could not be printed");
    }
  }

  /**
   * Started again, a job of Snakemake 7 takes its half-written output for finished, and succeeds.
   */
  private static boolean survivesARestart(BatchScript script) {
    return !SNAKEMAKE_JOB.matcher(new String(script.bytes(), UTF_8)).find();
  }

  @Override
  public void warn(String line, SlurmCaller caller) {
    warnings.add(line);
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

  /** Gives the highest exit code, where a job that was killed or never ran counts as 1. */
  private int await(long id, TaskRequest sent, int tasks) {
    AllotClient client = caller.patientClient();
    int highest = 0;
    String cursor = null;
    for (int left = tasks; left > 0; ) {
      ResultPage page = client.results(sent.lane(), sent.job(), cursor, Duration.ofSeconds(5));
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
