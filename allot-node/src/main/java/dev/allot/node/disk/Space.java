package dev.allot.node.disk;

import dev.allot.env.Room;
import dev.allot.exec.linux.FreeSpace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** The size of the disk that holds a store, and how much of it is free. */
public record Space(long totalBytes, long freeBytes) {
  private static final long MIB = 1 << 20;

  /** Measures a disk. */
  interface Gauge {
    Space read();
  }

  static Gauge of(Path folder) {
    File disk = folder.toFile();
    return () -> new Space(disk.getTotalSpace(), freeBytes(folder));
  }

  /** A disk that cannot be measured has no room that the store could count on. */
  private static long freeBytes(Path folder) {
    try {
      return FreeSpace.of(folder).bytes();
    } catch (IOException _) {
      return 0;
    }
  }

  /**
   * Half the margin holds the largest compaction, without which deleted rows give no room back. It
   * takes a quarter more to leave a level than to enter it, so that duties do not flap.
   *
   * @param compactedFreeBytes what the last compaction left free. Expiry may always use a part of
   *     that, or a disk that nothing else frees would stay full.
   */
  Room room(Room before, long tableBytes, long compactedFreeBytes) {
    long margin = marginBytes(tableBytes);
    if (freeBytes < Math.min(margin / 2, compactedFreeBytes) * 3 / 4) {
      return Room.SCARCE;
    }
    if (freeBytes < (before.atLeast(Room.LOW) ? margin : margin * 5 / 4) / 2) {
      return Room.SHORT;
    }
    return freeBytes < (before == Room.AMPLE ? margin : margin * 5 / 4) ? Room.LOW : Room.AMPLE;
  }

  long marginBytes(long tableBytes) {
    return Math.min(Room.mostMarginBytes(totalBytes), 1024 * MIB + tableBytes);
  }

  /** Whether RocksDB, which begins by writing its log out as a table, is worth opening to write. */
  boolean fitsATable() {
    return freeBytes >= 4 * MIB;
  }

  @Override
  public String toString() {
    return "%d of %d MiB free".formatted(freeBytes / MIB, totalBytes / MIB);
  }
}
