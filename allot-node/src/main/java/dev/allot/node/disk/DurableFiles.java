package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** File operations that survive a power cut. */
final class DurableFiles {
  private static final int SPARE_BYTES = 32 << 10;

  private DurableFiles() {}

  /** After a crash the file has either its old content or all of the new. */
  static void replace(Path file, ByteBuffer content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try (FileChannel channel =
        FileChannel.open(
            draft,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      write(channel, content, 0);
      channel.force(false);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Needs no room on the disk. It is atomic only for content that fits in a sector. */
  static void overwrite(Path file, ByteBuffer content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      int length = content.remaining();
      write(channel, content, 0);
      channel.truncate(length).force(true);
    }
  }

  /**
   * As {@link #replace}, but it works on a full disk. Two files take turns, each with room for
   * twice the content and for {@code leastRoomBytes}, and neither ever gives up a block. So old
   * bytes may follow the content.
   *
   * @param refill whether to write all the room again, which a backup may have come to share
   */
  static void replaceInPlace(Path file, ByteBuffer content, int leastRoomBytes, boolean refill)
      throws IOException {
    Path draft = spareOf(file);
    Path former = formerOf(file);
    long wantedBytes = Math.max(2L * content.remaining(), leastRoomBytes);
    try (FileChannel channel = openWithRoom(draft, wantedBytes, refill)) {
      write(channel, content, 0);
      channel.force(false);
    }
    boolean first = !Files.exists(file);
    if (!first) {
      Files.createLink(former, file);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    // Before the former file can be overwritten.
    syncParent(file);
    if (!first) {
      Files.move(former, draft, StandardCopyOption.ATOMIC_MOVE);
    }
    openWithRoom(draft, wantedBytes, refill).close();
  }

  /** Makes sure that {@link #replaceInPlace} will need no more room for content of this size. */
  static void reserve(Path file, int bytes) throws IOException {
    for (Path each : List.of(spareOf(file), file)) {
      try (FileChannel channel = FileChannel.open(each, StandardOpenOption.WRITE)) {
        grow(channel, bytes);
        channel.force(false);
      }
    }
  }

  /** Finishes a turn that a crash has cut short, as a full disk has no blocks for another spare. */
  private static Path spareOf(Path file) throws IOException {
    Path spare = file.resolveSibling(file.getFileName() + ".new");
    Path former = formerOf(file);
    if (Files.exists(former) && Files.exists(file) && !Files.isSameFile(former, file)) {
      syncParent(file);
      Files.move(former, spare, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.deleteIfExists(former);
    return spare;
  }

  private static Path formerOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".old");
  }

  private static void grow(FileChannel file, long bytes) throws IOException {
    long size = file.size();
    if (size < bytes) {
      write(file, ByteBuffer.allocate(Math.toIntExact(bytes - size) + SPARE_BYTES), size);
    }
  }

  private static FileChannel openWithRoom(Path file, long bytes, boolean refill)
      throws IOException {
    var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (refill) {
        write(channel, ByteBuffer.allocate(Math.toIntExact(channel.size())), 0);
      }
      grow(channel, bytes);
    } catch (IOException _) {
      // The disk is full, and the room that the file has may do.
    }
    return channel;
  }

  static void write(FileChannel file, ByteBuffer content, long position) throws IOException {
    long at = position;
    while (content.hasRemaining()) {
      at += file.write(content, at);
    }
  }

  /** Never with its parents, or a data folder that was deleted would come back. */
  static void makePrivateFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Files.createDirectory(folder);
    }
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
  }

  static void syncParent(Path file) throws IOException {
    syncFolder(requireNonNull(file.toAbsolutePath().getParent()));
  }

  static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
