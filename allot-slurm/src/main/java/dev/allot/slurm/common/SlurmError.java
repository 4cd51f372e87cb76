package dev.allot.slurm.common;

/** Ends a command, in Slurm's words and with its exit code. */
public final class SlurmError extends RuntimeException {
  /** The exit code of sbatch and srun for a mistake in an option. */
  public static final int BAD_OPTION = 255;

  private final int exitCode;
  private final boolean bare;

  public SlurmError(String message) {
    this(message, 1);
  }

  public SlurmError(String message, int exitCode) {
    this(message, exitCode, false);
  }

  private SlurmError(String message, int exitCode, boolean bare) {
    super(message);
    this.exitCode = exitCode;
    this.bare = bare;
  }

  public static SlurmError invalid(String option, String value) {
    return new SlurmError("Invalid --" + option + " specification: '" + value + "'", BAD_OPTION);
  }

  public static SlurmError unsupported(String what, String reason) {
    return new SlurmError(what + " is not supported: " + reason);
  }

  /** Tools look for these very words. */
  public static SlurmError noSuchJob() {
    return new SlurmError("slurm_load_jobs error: Invalid job id specified", 1, true);
  }

  public int exitCode() {
    return exitCode;
  }

  public String lineFor(String command) {
    return (bare ? "" : command + ": error: ") + getMessage();
  }
}
