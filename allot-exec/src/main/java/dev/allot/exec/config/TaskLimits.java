package dev.allot.exec.config;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * What the operator says that tasks may use. Null leaves it to what the host has.
 *
 * @param memoryMb for all tasks together
 * @param scratchMb for each slot that a task takes
 * @param processes with their threads, for each slot that a task takes
 */
public record TaskLimits(
    @Nullable Integer memoryMb, @Nullable Integer scratchMb, @Nullable Integer processes) {
  public static final TaskLimits DEFAULT = new TaskLimits(null, null, null);

  public TaskLimits {
    checkArgument(memoryMb == null || memoryMb > 0, "--task-memory must be at least 1M");
    checkArgument(scratchMb == null || scratchMb > 0, "--slot-scratch must be at least 1M");
    checkArgument(processes == null || processes > 0, "--slot-processes must be at least 1");
  }
}
