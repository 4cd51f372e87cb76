package dev.allot.shard.model;

import dev.allot.api.Since;
import dev.allot.spec.FlatRequest;
import dev.allot.spec.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * A task's row: the task until it finishes, and from then on the block that has its result.
 *
 * @param request in place of {@code spec}, in data formats 1 to 4
 * @param common names the part that {@code spec} lacks
 * @param brought the size of that part, if this is the task for which the shard stored it
 */
public record TaskRow(
    @Nullable FlatRequest request,
    long acceptedAtMs,
    long resultBlock,
    @Nullable TaskSpec spec,
    @Since(7) @Nullable Digest common,
    @Since(7) @Nullable Integer brought) {
  /** The first half of the SHA-256 of a common part. */
  @Since(7)
  public record Digest(long high, long low) {}

  public TaskRow {
    spec = request == null ? spec : request.toSpec();
  }

  public static TaskRow open(TaskSpec spec, long acceptedAtMs) {
    return new TaskRow(null, acceptedAtMs, 0, spec, null, null);
  }

  public static TaskRow finished(long resultBlock) {
    return new TaskRow(null, 0, resultBlock, null, null, null);
  }
}
