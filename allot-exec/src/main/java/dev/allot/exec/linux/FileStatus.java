package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What {@code statx} says of a file. Java's own way to these fields parses their names each time,
 * and every launch asks about a dozen files.
 *
 * @param bornNanos when it was last written, on a disk that keeps no births
 * @param changedNanos moves with any change, also to its mode or to a folder's names
 * @param allocatedBytes its part of the disk, shared among its names; holes take nothing
 */
public record FileStatus(
    long device,
    long inode,
    int uid,
    int mode,
    long bornNanos,
    long changedNanos,
    long allocatedBytes) {
  private static final int AT = Libc.BUFFER_BYTES / 2;
  private static final int STATX_BASIC_STATS = 0x7ff;
  private static final int STATX_BTIME = 0x800;
  private static final int TYPE_BITS = 0170000;
  private static final int FOLDER = 0040000;
  private static final int LINK = 0120000;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int SECTOR_BYTES = 512;

  /** Follows links. Null if there is no such file, or the peer may not reach it. */
  public static @Nullable FileStatus of(Path path) throws IOException {
    return read(path, 0);
  }

  /** As {@link #of}, but of a link itself. */
  public static @Nullable FileStatus ofName(Path path) throws IOException {
    return read(path, AT_SYMLINK_NOFOLLOW);
  }

  private static @Nullable FileStatus read(Path path, int flags) throws IOException {
    long name = Libc.inBuffer(FileNames.bytes(path));
    long result =
        syscall(
            Syscall.STATX, Linux.AT_FDCWD, name, flags, STATX_BASIC_STATS | STATX_BTIME, name + AT);
    if (result == -Linux.ENOENT || result == -Linux.ENOTDIR || result == -Linux.EACCES) {
      return null;
    }
    check(path.toString(), result);
    ByteBuffer fields = Libc.buffer();
    return new FileStatus(
        fields.getLong(AT + 136),
        fields.getLong(AT + 32),
        fields.getInt(AT + 20),
        fields.getChar(AT + 28),
        nanos(fields, (fields.getInt(AT) & STATX_BTIME) != 0 ? AT + 80 : AT + 112),
        nanos(fields, AT + 96),
        fields.getLong(AT + 48) * SECTOR_BYTES / Math.max(1, fields.getInt(AT + 16)));
  }

  private static long nanos(ByteBuffer fields, int time) {
    return TimeUnit.SECONDS.toNanos(fields.getLong(time)) + fields.getInt(time + Long.BYTES);
  }

  public boolean isFolder() {
    return (mode & TYPE_BITS) == FOLDER;
  }

  public boolean isLink() {
    return (mode & TYPE_BITS) == LINK;
  }

  public boolean isUnchangedSince(FileStatus earlier) {
    return changedNanos == earlier.changedNanos
        && inode == earlier.inode
        && device == earlier.device
        && mode == earlier.mode;
  }
}
