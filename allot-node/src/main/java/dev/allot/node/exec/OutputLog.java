package dev.allot.node.exec;

import dev.allot.codec.Codec;
import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A run's output on disk: its start, and a ring of its latest bytes. The file holds the format's
 * version, the count of bytes printed, the start and the ring. A silent run has no file.
 */
final class OutputLog {
  static final int HEAD_BYTES = 1 << 20;
  static final int RING_BYTES = 7 << 20;
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int MOST_READ_BYTES = 256 * 1024;

  private final Path path;
  private final Log log;
  private @Nullable RandomAccessFile file;
  private long totalBytes;
  private boolean closed;

  OutputLog(Path path, Log log) {
    this.log = log;
    this.path = path;
  }

  Path path() {
    return path;
  }

  /** If the disk fails, the log ends there and the task goes on. */
  synchronized void append(ByteBuffer output) {
    if (closed || !output.hasRemaining()) {
      return;
    }
    try {
      if (file == null) {
        file = new RandomAccessFile(path.toFile(), "rw");
      }
      FileChannel channel = file.getChannel();
      while (output.hasRemaining()) {
        int count = (int) Math.min(output.remaining(), contiguousBytes(totalBytes));
        int written = channel.write(output.slice().limit(count), position(totalBytes));
        output.position(output.position() + written);
        totalBytes += written;
      }
      channel.write(
          ByteBuffer.allocate(HEADER_BYTES)
              .putLong(Codec.FORMAT_VERSION)
              .putLong(totalBytes)
              .flip(),
          0);
    } catch (IOException e) {
      log.sayRarely("output", "the rest of a task's output is not kept: " + e);
      close();
    }
  }

  /** Returns about the bytes that the log takes on disk. */
  synchronized long close() {
    closed = true;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      log.sayRarely("output", "a task's output may be incomplete: " + e);
    }
    return file == null ? 0 : HEADER_BYTES + Math.min(totalBytes, HEAD_BYTES + RING_BYTES);
  }

  synchronized Runner.@Nullable Output readWhileRunning(long offset) {
    return totalBytes == 0 ? new Runner.Output(0, new byte[0], false) : read(path, offset, false);
  }

  /** Returns null if the file is gone, damaged or of another version. */
  static Runner.@Nullable Output read(Path path, long offset, boolean runEnded) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      if (file.readLong() != Codec.FORMAT_VERSION) {
        return null;
      }
      long total = Math.max(0, file.readLong());
      long start = Math.clamp(offset, 0, total);
      if (start >= HEAD_BYTES) {
        start = Math.max(start, total - RING_BYTES);
      }
      long available = Math.min(total - start, contiguousBytes(start));
      byte[] bytes = new byte[(int) Math.min(available, MOST_READ_BYTES)];
      file.seek(position(start));
      file.readFully(bytes);
      return new Runner.Output(start, bytes, runEnded && start + bytes.length == total);
    } catch (IOException _) {
      return null;
    }
  }

  private static long position(long offset) {
    return HEADER_BYTES
        + (offset < HEAD_BYTES ? offset : HEAD_BYTES + (offset - HEAD_BYTES) % RING_BYTES);
  }

  /** The bytes from {@code offset} to the end of the head or the ring. */
  private static long contiguousBytes(long offset) {
    return offset < HEAD_BYTES
        ? HEAD_BYTES - offset
        : RING_BYTES - (offset - HEAD_BYTES) % RING_BYTES;
  }
}
