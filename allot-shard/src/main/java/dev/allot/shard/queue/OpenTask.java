package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * A task that has no result yet.
 *
 * @param row as it is stored, which the batch that finishes the task must be able to put back
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OpenTask(TaskRef ref, TaskSpec spec, long acceptedAtMs, byte[] row) {
  /** Reads a task that must have no result yet. */
  public static OpenTask load(TaskRef ref, ShardBatch batch) {
    return requireNonNull(read(ref, batch.require(RowKeys.task(ref))), "the task has a result");
  }

  /** Null if the row is that of a finished task. */
  public static @Nullable OpenTask read(TaskRef ref, byte[] row) {
    TaskRow stored = Codec.PLAIN.decode(row, TaskRow.class);
    return stored.spec() == null
        ? null
        : new OpenTask(ref, stored.spec(), stored.acceptedAtMs(), row);
  }
}
