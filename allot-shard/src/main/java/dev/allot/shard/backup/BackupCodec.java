package dev.allot.shard.backup;

import com.google.common.hash.Hashing;
import dev.allot.api.ApiException;
import dev.allot.codec.Codec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes the parts of a backup. They leave the pool, so each bears a checksum. */
public final class BackupCodec {
  private static final int HEADER_BYTES = Integer.BYTES;

  private BackupCodec() {}

  public static byte[] encode(Object part) {
    byte[] body = Codec.PLAIN.encode(part);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(0).put(body);

    return bytes.putInt(0, checksum(bytes.array())).array();
  }

  /** Throws an {@link ApiException} that names the field. */
  public static <T> T decode(byte[] bytes, Class<T> type, String field) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || header.getInt() != checksum(bytes)) {
      throw ApiException.invalid(field + ": this part of the backup is damaged");
    }

    try {
      return Codec.PLAIN.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length), type);
    } catch (UncheckedIOException _) {
      throw ApiException.invalid(
          field + ": this is of a later release, or another part of a backup");
    }
  }

  private static int checksum(byte[] bytes) {
    return Hashing.crc32().hashBytes(bytes, Integer.BYTES, bytes.length - Integer.BYTES).asInt();
  }
}
