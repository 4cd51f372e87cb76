package dev.allot.replication.state;

import dev.allot.api.Since;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in one string of bytes, which the codec passes on whole. Each has how much of its key is as
 * in the row before, the lengths of the rest and of its value, and then those two.
 */
public final class PackedRows {
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

  private PackedRows() {}

  @Since(7)
  public static byte[] pack(List<Store.Row> rows) {
    int mostBytes = 0;
    for (Store.Row row : rows) {
      mostBytes += HEADER_BYTES + row.key().length + row.value().length;
    }
    ByteBuffer out = ByteBuffer.allocate(mostBytes);
    byte[] before = {};
    for (Store.Row row : rows) {
      byte[] key = row.key();
      int shared = Math.clamp(Arrays.mismatch(before, key), 0, Byte.MAX_VALUE);
      out.put((byte) shared).putInt(key.length - shared).putInt(row.value().length);
      out.put(key, shared, key.length - shared).put(row.value());
      before = key;
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  public static List<Mutation> unpack(byte[] packed) {
    List<Mutation> rows = new ArrayList<>();
    byte[] key = {};
    for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
      int shared = in.get();
      key = Arrays.copyOf(key, shared + in.getInt());
      byte[] value = new byte[in.getInt()];
      in.get(key, shared, key.length - shared).get(value);
      rows.add(Mutation.put(key, value));
    }
    return rows;
  }
}
