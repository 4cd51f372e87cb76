package dev.allot.exec.linux;

import java.nio.ByteBuffer;

/**
 * Writes for a {@link Proxy} to make. Each is a {@code struct pollfd} that names the descriptor, a
 * length, and the bytes.
 */
public final class WriteFrames {
  public static final int HEADER_BYTES = 16;
  public static final int MOST_BYTES = 64 << 10;
  private static final int POLLOUT = 4;

  private ByteBuffer bytes;

  public WriteFrames(int expectedBytes) {
    bytes = CallList.allocate(expectedBytes + expectedBytes / 64 + HEADER_BYTES);
  }

  public void add(int descriptor, byte[] source, int from, int length) {
    if (bytes.remaining() < HEADER_BYTES + length) {
      bytes = CallList.allocate(2 * (bytes.capacity() + length)).put(bytes.flip());
    }
    bytes.putInt(descriptor).putInt(POLLOUT).putLong(length).put(source, from, length);
  }

  public ByteBuffer finish() {
    return bytes.flip();
  }
}
