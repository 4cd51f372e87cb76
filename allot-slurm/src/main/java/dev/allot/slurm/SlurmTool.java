package dev.allot.slurm;

import dev.allot.api.ApiException;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.control.Scancel;
import dev.allot.slurm.control.Scontrol;
import dev.allot.slurm.report.Sacct;
import dev.allot.slurm.report.Sacctmgr;
import dev.allot.slurm.report.Seff;
import dev.allot.slurm.report.Sinfo;
import dev.allot.slurm.report.Squeue;
import dev.allot.slurm.report.Sstat;
import dev.allot.slurm.submit.Salloc;
import dev.allot.slurm.submit.Sbatch;
import dev.allot.slurm.submit.Srun;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Slurm's commands. */
public enum SlurmTool {
  SBATCH,
  SRUN,
  SALLOC,
  SQUEUE,
  SACCT,
  SSTAT,
  SEFF,
  SCANCEL,
  SCONTROL,
  SINFO,
  SACCTMGR;

  /** The release whose formats these follow. Tools read it to choose their options. */
  private static final String VERSION = "slurm 22.05.8";

  public static Optional<SlurmTool> named(String name) {
    return Stream.of(values()).filter(tool -> tool.command().equals(name)).findAny();
  }

  public String command() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the exit code. */
  public int run(List<String> words, SlurmCaller caller) throws IOException {
    return run(program(caller), words, caller);
  }

  int run(SlurmProgram program, List<String> words, SlurmCaller caller) throws IOException {
    try {
      SlurmOptions options = program.syntax().parse(words);
      if (options.has("version")) {
        caller.out().println(VERSION);
        return 0;
      }
      if (options.has("help")) {
        caller.out().println("This is allot's " + command() + ". See docs/from-slurm.md.\n");
        caller.out().println(program.syntax().help(command()));
        return 0;
      }
      SlurmOptions all = program.syntax().withVariables(options, caller.environment());
      for (String warning : program.syntax().screen(all)) {
        program.warn(command() + ": warning: " + warning, caller);
      }
      return program.run(all);
    } catch (SlurmError e) {
      caller.say(e.lineFor(command()));
      return ofError(e.exitCode(), caller);
    } catch (ApiException e) {
      caller.say(command() + ": error: " + e.getMessage());
      return ofError(1, caller);
    } finally {
      caller.out().flush();
    }
  }

  private int ofError(int usual, SlurmCaller caller) {
    return caller
        .variable("SLURM_EXIT_ERROR")
        .filter(
            code -> (this == SBATCH || this == SRUN || this == SALLOC) && code.matches("\\d{1,3}"))
        .map(Integer::valueOf)
        .filter(code -> code > 0 && code < 256)
        .orElse(usual);
  }

  SlurmProgram program(SlurmCaller caller) {
    return switch (this) {
      case SBATCH -> new Sbatch(caller);
      case SRUN -> new Srun(caller);
      case SALLOC -> new Salloc(caller);
      case SQUEUE -> new Squeue(caller);
      case SACCT -> new Sacct(caller);
      case SSTAT -> new Sstat(caller);
      case SEFF -> new Seff(caller);
      case SCANCEL -> new Scancel(caller);
      case SCONTROL -> new Scontrol(caller);
      case SINFO -> new Sinfo(caller);
      case SACCTMGR -> new Sacctmgr(caller);
    };
  }
}
