package dev.allot.node.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The number of the last write that a sync made durable, kept beside the database.
 *
 * <p>A log that was cut off or zeroed looks like one that a crash interrupted. The mark tells them
 * apart. It is raised only after a sync, so it needs no sync of its own: whatever value reaches the
 * disk is a true lower bound.
 */
final class SyncMark implements AutoCloseable {
  private static final String FILE = "SYNCED";

  private final FileChannel file;

  SyncMark(Path folder) throws IOException {
    file =
        FileChannel.open(folder.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Zero if nothing is known to have been synced. */
  static long read(Path folder) {
    Path path = folder.resolve(FILE);
    try {
      byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
      return bytes.length < Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
    } catch (IOException e) {
      throw BadSectors.failure("read", path, e);
    }
  }

  /** Not through a mapping, which kills the process where a full disk cannot be overwritten. */
  void set(long sequence) throws IOException {
    DurableFiles.write(file, ByteBuffer.allocate(Long.BYTES).putLong(0, sequence), 0);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // An older mark is still true.
    }
  }
}
