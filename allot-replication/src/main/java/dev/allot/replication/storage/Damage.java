package dev.allot.replication.storage;

import dev.allot.codec.Codec;
import dev.allot.env.Mutation;
import org.jspecify.annotations.Nullable;

/**
 * That this store has lost synced writes. It is the first row written after the salvage, and stays
 * until every shard has healed, so that no restart lets what is left pass for a sound disk.
 *
 * @param epoch when it was found
 * @param forced whether an operator has since accepted a loss, which the damaged files may yet undo
 */
record Damage(long epoch, String cause, boolean forced) {
  private static final byte[] KEY = {-1, -1, 'D'};

  static @Nullable Damage read(GroupCommit disk) {
    byte[] row = disk.exists() ? disk.get(KEY) : null;
    return row == null ? null : Codec.PLAIN.decode(row, Damage.class);
  }

  void write(GroupCommit disk) {
    disk.add(Mutation.put(KEY, Codec.PLAIN.encode(this)));
    disk.afterSync(() -> {});
  }

  static void delete(GroupCommit disk) {
    disk.add(Mutation.delete(KEY));
  }
}
