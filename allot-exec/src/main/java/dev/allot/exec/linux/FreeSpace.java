package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * What an account without privilege can still write on a disk. A disk that runs out of inodes
 * counts as one that runs out of space.
 *
 * @param byInodes whether inodes are the scarcer, so that {@code bytes} stands for those
 */
public record FreeSpace(long bytes, boolean byInodes) {
  public static final long BYTES_PER_INODE = 64 * 1024;
  private static final int OUTPUT_AT = Libc.BUFFER_BYTES / 2;

  public static FreeSpace of(Path path) throws IOException {
    long name = Libc.inBuffer(FileNames.bytes(path));
    check(path.toString(), syscall(Syscall.STATFS, name, name + OUTPUT_AT));
    ByteBuffer fields = Libc.buffer();
    long bytes = fields.getLong(OUTPUT_AT + 8) * fields.getLong(OUTPUT_AT + 32);
    long inodes = fields.getLong(OUTPUT_AT + 40);
    long freeInodes = fields.getLong(OUTPUT_AT + 48);
    return inodes > 0 && Long.compareUnsigned(freeInodes, bytes / BYTES_PER_INODE) < 0
        ? new FreeSpace(freeInodes * BYTES_PER_INODE, true)
        : new FreeSpace(bytes, false);
  }
}
