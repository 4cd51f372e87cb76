package dev.allot.shard.queue;

import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * A task that has no result yet.
 *
 * @param row as it is stored, which the batch that finishes the task must be able to put back
 * @param common the part of {@code spec} that its row lacks
 * @param storedBytes what counts toward its lane's limit on the size of waiting tasks
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OpenTask(
    TaskRef ref,
    TaskSpec spec,
    long acceptedAtMs,
    byte[] row,
    CommonParts.@Nullable Stored common,
    int storedBytes) {
  /** Its size with its common part. */
  public int bytes() {
    return row.length + (common == null ? 0 : common.bytes());
  }
}
