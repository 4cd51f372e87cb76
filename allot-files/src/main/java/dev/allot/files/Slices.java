package dev.allot.files;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Moves a heap buffer through a channel in parts. The JDK copies by way of a native buffer as large
 * as the call's, and each thread keeps its own.
 */
public final class Slices {
  private static final int BYTES = 256 << 10;

  private Slices() {}

  private static ByteBuffer next(ByteBuffer whole) {
    return whole.limit(Math.min(whole.capacity(), whole.position() + BYTES));
  }

  public static void write(FileChannel file, long offset, byte[] content) throws IOException {
    for (ByteBuffer bytes = ByteBuffer.wrap(content); bytes.position() < content.length; ) {
      file.write(next(bytes), offset + bytes.position());
    }
  }

  public static byte[] read(FileChannel file, long offset, int size) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    while (bytes.position() < size) {
      if (file.read(next(bytes), offset + bytes.position()) < 0) {
        throw new EOFException("a file shrank while it was read");
      }
    }
    return bytes.array();
  }
}
