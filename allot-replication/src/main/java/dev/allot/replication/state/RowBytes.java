package dev.allot.replication.state;

import dev.allot.env.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** About how much room rows take, on the wire or in memory. */
public final class RowBytes {
  private static final int OVERHEAD_BYTES = 8;

  private RowBytes() {}

  public static int of(List<Mutation> rows) {
    int bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += of(rows.get(i).key(), rows.get(i).value());
    }
    return bytes;
  }

  public static int of(byte[] key, byte @Nullable [] value) {
    return OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
  }
}
