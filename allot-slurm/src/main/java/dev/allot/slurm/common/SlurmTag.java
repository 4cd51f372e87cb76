package dev.allot.slurm.common;

import java.util.Locale;

/** What sbatch notes in the tags of a task, for the other commands to show. */
public enum SlurmTag {
  NAME,
  USER,
  PARTITION,
  CPUS,
  /** Only a job on several has it. */
  NODES,
  TASKS,
  MEMORY_MB,
  MINUTES,
  GRES,
  FEATURES,
  DEPENDENCY,
  /** The lane or group in whose line of singletons the job stands, if it does. */
  IN_LINE,
  COMMENT,
  COMMAND,
  FOLDER,
  STDOUT,
  STDERR,
  /** An array's {@link ElementIds}. */
  IDS,
  /** Only an array's elements have it. It holds the {@code %N}, or is empty. */
  ARRAY;

  private final String key = "slurm." + name().toLowerCase(Locale.ROOT);

  public String key() {
    return key;
  }
}
