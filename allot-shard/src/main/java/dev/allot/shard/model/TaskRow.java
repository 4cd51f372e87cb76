package dev.allot.shard.model;

import dev.allot.spec.FlatRequest;
import dev.allot.spec.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * A task's row: the task until it finishes, and from then on the block that has its result.
 *
 * @param request in place of {@code spec}, in data formats 1 to 4
 */
public record TaskRow(
    @Nullable FlatRequest request, long acceptedAtMs, long resultBlock, @Nullable TaskSpec spec) {
  public TaskRow {
    spec = request == null ? spec : request.toSpec();
  }

  public static TaskRow open(TaskSpec spec, long acceptedAtMs) {
    return new TaskRow(null, acceptedAtMs, 0, spec);
  }

  public static TaskRow finished(long resultBlock) {
    return new TaskRow(null, 0, resultBlock, null);
  }
}
