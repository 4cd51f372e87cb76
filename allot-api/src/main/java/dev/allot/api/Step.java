package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code srun} in a Slurm job.
 *
 * @param finishedAtMs null while it runs, or if it ended with its job
 * @param exitCode the highest of its ranks; null unless they ended by themselves
 */
@Since(7)
public record Step(
    int number,
    String name,
    int ranks,
    int cpus,
    long startedAtMs,
    @Nullable Long finishedAtMs,
    @Nullable Integer exitCode,
    @Nullable Long cpuMs) {
  /** Of one attempt. */
  public static final int MOST_KEPT = 64;

  public static final int LONGEST_NAME = 40;

  /** About how much room they take in a message. */
  public static int charsOf(@Nullable List<Step> steps) {
    return steps == null ? 0 : steps.size() * (LONGEST_NAME + 100);
  }

  public Step ended(long atMs, @Nullable Integer code, long usedMs) {
    return new Step(number, name, ranks, cpus, startedAtMs, atMs, code, usedMs);
  }
}
