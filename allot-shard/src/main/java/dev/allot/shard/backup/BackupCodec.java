package dev.allot.shard.backup;

import dev.allot.api.ApiException;
import dev.allot.api.BackupChecksum;
import dev.allot.codec.Codec;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Encodes the parts of a backup. They leave the pool, so each bears a checksum. */
public final class BackupCodec {
  private BackupCodec() {}

  public static byte[] encode(Object part) {
    return BackupChecksum.prependedTo(Codec.PLAIN.encode(part));
  }

  /** Throws an {@link ApiException} that names the field. */
  public static <T> T decode(byte[] bytes, Class<T> type, String field) {
    if (!BackupChecksum.holdsFor(bytes)) {
      throw ApiException.invalid(field + ": this part of the backup is damaged");
    }

    try {
      return Codec.PLAIN.decode(
          Arrays.copyOfRange(bytes, BackupChecksum.BYTES, bytes.length), type);
    } catch (UncheckedIOException _) {
      throw ApiException.invalid(
          field + ": this is of a later release, or another part of a backup");
    }
  }
}
