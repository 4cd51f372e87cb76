package dev.allot.api;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** A backup's pages and its head's state each begin with the CRC-32 of their other bytes. */
public final class BackupChecksum {
  public static final int BYTES = Integer.BYTES;

  private BackupChecksum() {}

  public static byte[] prependedTo(byte[] body) {
    ByteBuffer part = ByteBuffer.allocate(BYTES + body.length).put(BYTES, body);
    return part.putInt(0, of(part.array())).array();
  }

  public static boolean holdsFor(byte[] part) {
    return part.length >= BYTES && ByteBuffer.wrap(part).getInt() == of(part);
  }

  private static int of(byte[] part) {
    var sum = new CRC32();
    sum.update(part, BYTES, part.length - BYTES);
    return (int) sum.getValue();
  }
}
