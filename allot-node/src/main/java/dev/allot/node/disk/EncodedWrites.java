package dev.allot.node.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.allot.env.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Mutations as RocksDB stores a write batch: eight unused bytes, a count, and then a tag and one or
 * two strings for each. The same bytes go to the {@link RedoLog}, and to RocksDB in one native
 * call.
 */
final class EncodedWrites {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MOST_FRAMING_BYTES = 11;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  private EncodedWrites() {}

  static byte[] encode(List<Mutation> mutations) {
    int mostBytes = HEADER_BYTES;
    for (Mutation mutation : mutations) {
      byte[] second = second(mutation);
      mostBytes +=
          MOST_FRAMING_BYTES + mutation.key().length + (second == null ? 0 : second.length);
    }
    ByteBuffer out = ByteBuffer.allocate(mostBytes).order(LITTLE_ENDIAN).position(HEADER_BYTES);
    int count = 0;
    for (Mutation mutation : mutations) {
      byte[] until = mutation.until();
      // RocksDB takes a range that ends before it starts as a fatal error.
      if (until == null || Arrays.compareUnsigned(mutation.key(), until) < 0) {
        byte[] second = second(mutation);
        out.put(until != null ? DELETE_RANGE : second != null ? PUT : DELETE);
        putString(out, mutation.key());
        if (second != null) {
          putString(out, second);
        }
        count++;
      }
    }
    return Arrays.copyOf(out.putInt(Long.BYTES, count).array(), out.position());
  }

  /** By how much these writes raise the database's sequence number. */
  static int count(byte[] encoded) {
    return ByteBuffer.wrap(encoded).order(LITTLE_ENDIAN).getInt(Long.BYTES);
  }

  static List<Mutation> decode(byte[] encoded) {
    ByteBuffer in = ByteBuffer.wrap(encoded).position(HEADER_BYTES);
    List<Mutation> mutations = new ArrayList<>();
    while (in.hasRemaining()) {
      mutations.add(
          switch (in.get()) {
            case PUT -> Mutation.put(getString(in), getString(in));
            case DELETE_RANGE -> Mutation.deleteRange(getString(in), getString(in));
            default -> Mutation.delete(getString(in));
          });
    }
    return mutations;
  }

  private static byte @Nullable [] second(Mutation mutation) {
    return mutation.until() != null ? mutation.until() : mutation.value();
  }

  private static void putString(ByteBuffer out, byte[] string) {
    int rest = string.length;
    for (; rest >= 0x80; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest).put(string);
  }

  private static byte[] getString(ByteBuffer in) {
    int length = 0;
    byte next = -1;
    for (int shift = 0; next < 0; shift += 7) {
      next = in.get();
      length |= (next & 0x7F) << shift;
    }
    byte[] string = new byte[length];
    in.get(string);
    return string;
  }
}
