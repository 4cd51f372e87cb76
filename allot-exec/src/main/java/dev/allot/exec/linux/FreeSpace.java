package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;

import dev.allot.env.Room;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * What an account without privilege can still write on a disk. A disk that runs out of inodes
 * counts as one that runs out of space.
 *
 * @param byInodes whether inodes are the scarcer, so that {@code bytes} stands for those
 * @param bytesPerInode the disk's own ratio within bounds, so that an empty one has room
 */
public record FreeSpace(long bytes, boolean byInodes, long bytesPerInode) {
  private static final long LEAST_BYTES_PER_INODE = 64 * 1024;

  /** The store's largest margin is worth so many at least, as its files are what it needs. */
  private static final long INODES_IN_MARGIN = 512;

  private static final int OUTPUT_AT = Libc.BUFFER_BYTES / 2;

  public static FreeSpace of(Path path) throws IOException {
    long name = Libc.inBuffer(FileNames.bytes(path));
    check(path.toString(), syscall(Syscall.STATFS, name, name + OUTPUT_AT));
    ByteBuffer fields = Libc.buffer();
    long bytes = fields.getLong(OUTPUT_AT + 8) * fields.getLong(OUTPUT_AT + 32);
    long inodes = fields.getLong(OUTPUT_AT + 40);
    long freeInodes = fields.getLong(OUTPUT_AT + 48);
    long totalBytes = fields.getLong(OUTPUT_AT + 8) * fields.getLong(OUTPUT_AT + 16);
    long perInode =
        Math.clamp(
            inodes > 0 ? totalBytes / inodes : 0,
            LEAST_BYTES_PER_INODE,
            Room.mostMarginBytes(totalBytes) / INODES_IN_MARGIN);
    return inodes > 0 && Long.compareUnsigned(freeInodes, bytes / perInode) < 0
        ? new FreeSpace(freeInodes * perInode, true, perInode)
        : new FreeSpace(bytes, false, perInode);
  }
}
