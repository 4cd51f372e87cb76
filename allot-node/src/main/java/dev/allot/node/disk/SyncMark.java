package dev.allot.node.disk;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The number of the last write that a sync made durable, kept beside the database.
 *
 * <p>To RocksDB a log that was cut off or zeroed looks like one that a crash interrupted. The mark
 * tells them apart. It is raised only after a sync, so it needs no sync of its own: whatever value
 * reaches the disk is a true lower bound.
 */
final class SyncMark {
  private final MappedByteBuffer mark;

  SyncMark(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) < Long.BYTES) {
      // Written, not just sized, so that a full disk cannot fault a store into the mapping.
      Files.write(file, new byte[Long.BYTES]);
    }
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      mark = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    }
  }

  long get() {
    return mark.getLong(0);
  }

  void set(long sequence) {
    mark.putLong(0, sequence);
  }
}
