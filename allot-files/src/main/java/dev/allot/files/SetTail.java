package dev.allot.files;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a stored set, which has its files' times and its item. It is spelled in the four
 * blanks that JSON allows after a value. So the set's digest covers it, any reader of the JSON
 * skips it, and the JSON depends on content alone.
 */
final class SetTail {
  private static final String BLANKS = " \t\n\r";
  private static final int BLANKS_PER_BYTE = 4;
  private static final byte[] START = "time".getBytes(US_ASCII);
  private static final int BYTES_PER_TIME = 6;
  private static final long NO_TIME = (1L << (Byte.SIZE * BYTES_PER_TIME)) - 1;

  private SetTail() {}

  /** Where the JSON ends. */
  static int startIn(byte[] stored) {
    int at = stored.length;
    while (at > 0 && BLANKS.indexOf(stored[at - 1]) >= 0) {
      at--;
    }
    int end = Math.min(stored.length, at + BLANKS_PER_BYTE * START.length);
    return Arrays.equals(decode(stored, at, end), START) ? at : stored.length;
  }

  static byte[] of(FileSet set) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(START);
    for (FileSet.Entry entry : set.entries()) {
      if (entry.size() != null) {
        long atMs = entry.mtimeMs() == null ? NO_TIME : Math.clamp(entry.mtimeMs(), 0, NO_TIME - 1);
        for (int i = BYTES_PER_TIME - 1; i >= 0; i--) {
          bytes.write((int) (atMs >> (Byte.SIZE * i)));
        }
      }
    }
    bytes.writeBytes(requireNonNullElse(set.item(), "").getBytes(US_ASCII));
    return encode(bytes.toByteArray());
  }

  /** Completes what the JSON of a stored set says. */
  static FileSet addTo(FileSet set, byte[] stored) {
    var tail = ByteBuffer.wrap(decode(stored, startIn(stored), stored.length));
    if (!tail.hasRemaining()) {
      return set;
    }
    tail.position(START.length);
    List<FileSet.Entry> entries = new ArrayList<>();
    for (FileSet.Entry entry : set.entries()) {
      entries.add(entry == null || entry.size() == null ? entry : entry.changedAt(nextTime(tail)));
    }
    return new FileSet(entries, tail.hasRemaining() ? US_ASCII.decode(tail).toString() : null);
  }

  private static @Nullable Long nextTime(ByteBuffer tail) {
    if (tail.remaining() < BYTES_PER_TIME) {
      throw ApiException.invalid("the set's tail lacks the times of some files");
    }
    byte[] time = new byte[Long.BYTES];
    tail.get(time, Long.BYTES - BYTES_PER_TIME, BYTES_PER_TIME);
    long atMs = ByteBuffer.wrap(time).getLong();
    return atMs == NO_TIME ? null : atMs;
  }

  private static byte[] encode(byte[] bytes) {
    byte[] blanks = new byte[BLANKS_PER_BYTE * bytes.length];
    for (int i = 0; i < blanks.length; i++) {
      blanks[i] = (byte) BLANKS.charAt((bytes[i / BLANKS_PER_BYTE] >> shiftOf(i)) & 3);
    }
    return blanks;
  }

  private static byte[] decode(byte[] blanks, int from, int to) {
    byte[] bytes = new byte[(to - from) / BLANKS_PER_BYTE];
    for (int i = 0; i < BLANKS_PER_BYTE * bytes.length; i++) {
      bytes[i / BLANKS_PER_BYTE] |= (byte) (BLANKS.indexOf(blanks[from + i]) << shiftOf(i));
    }
    return bytes;
  }

  private static int shiftOf(int blank) {
    return 6 - 2 * (blank % BLANKS_PER_BYTE);
  }
}
