package dev.allot.replication;

import dev.allot.env.Mutation;
import dev.allot.replication.state.RowBytes;
import org.jspecify.annotations.Nullable;

/**
 * One row's step from one value to another, where null means that there is no row.
 *
 * <p>The writer supplies the old value because it mostly knows it, which spares three disks a read.
 * It must be right: it is what the row goes back to if the batch is abandoned.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
public record Change(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
  public Mutation forwards() {
    return new Mutation(key, after, null);
  }

  public Mutation backwards() {
    return new Mutation(key, before, null);
  }

  public int bytes() {
    return RowBytes.of(key, after) + (before == null ? 0 : before.length);
  }
}
