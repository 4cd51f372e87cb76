package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The end of a run's output, for its result. */
final class OutputTail {
  static final int KEPT_BYTES = 4096;

  private byte[] tail = new byte[0];
  private long totalBytes;

  void append(ByteBuffer output) {
    totalBytes += output.remaining();
    int fresh = Math.min(output.remaining(), KEPT_BYTES);
    int old = Math.min(tail.length, KEPT_BYTES - fresh);
    tail = Arrays.copyOfRange(tail, tail.length - old, tail.length + fresh);
    output.get(output.limit() - fresh, tail, old, fresh);
  }

  /** Bytes that are not UTF-8 become the replacement character. */
  String text() {
    if (totalBytes == tail.length) {
      return new String(tail, UTF_8);
    }
    int start = 0;
    while (start < 3 && continuesCharacter(tail[start])) {
      start++;
    }
    long cutBytes = totalBytes - tail.length + start;
    return "[allot: the first "
        + cutBytes
        + " bytes were cut]\n"
        + new String(tail, start, tail.length - start, UTF_8);
  }

  private static boolean continuesCharacter(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
