package dev.allot.exec.output;

import dev.allot.api.Tail;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The end of a stream, in memory. */
final class OutputTail {
  private byte[] tail = new byte[0];
  private long totalBytes;

  /** Leaves the buffer's position where it is. */
  void append(ByteBuffer output) {
    totalBytes += output.remaining();
    int fresh = Math.min(output.remaining(), Tail.MAX_BYTES);
    int old = Math.min(tail.length, Tail.MAX_BYTES - fresh);
    tail = Arrays.copyOfRange(tail, tail.length - old, tail.length + fresh);
    output.get(output.limit() - fresh, tail, old, fresh);
  }

  /** Goes on from a later offset, with nothing of what came before. */
  void skipTo(long offset) {
    if (offset > totalBytes) {
      totalBytes = offset;
      tail = new byte[0];
    }
  }

  long totalBytes() {
    return totalBytes;
  }

  byte[] bytes() {
    return tail;
  }

  /** For the result. A tail that was cut starts at a whole character. */
  String text() {
    int start = 0;
    while (totalBytes > tail.length
        && start < Math.min(3, tail.length)
        && continuesCharacter(tail[start])) {
      start++;
    }
    long offset = totalBytes - tail.length + start;
    return new Tail(offset, Arrays.copyOfRange(tail, start, tail.length)).text();
  }

  private static boolean continuesCharacter(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
