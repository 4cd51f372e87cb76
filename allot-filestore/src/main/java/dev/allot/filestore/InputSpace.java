package dev.allot.filestore;

import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.env.Room;
import dev.allot.exec.linux.FreeSpace;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Keeps tasks' inputs, and the cache, out of the part of the disk that the peer itself needs. It
 * also leaves the tasks room to work.
 */
final class InputSpace {
  /** The store takes no team's tasks once its margin is touched, so inputs stop well before. */
  private static final int MARGINS_KEPT = 2;

  /** Inputs of up to this part of a margin never wait for other tasks' large ones. */
  private static final int SMALL_PARTS = 32;

  /** What it knows of a disk. */
  interface Disk {
    long totalBytes();

    long freeBytes() throws IOException;

    static Disk of(Path folder) {
      return new Disk() {
        @Override
        public long totalBytes() {
          return folder.toFile().getTotalSpace();
        }

        @Override
        public long freeBytes() throws IOException {
          return FreeSpace.of(folder).bytes();
        }
      };
    }
  }

  /** The space of one task's inputs, until the task has ended. */
  final class Reservation implements AutoCloseable {
    private long held;
    private long pending;

    /** Returns how much more the disk would have to have free, or 0 if it now has its space. */
    long tryFor(Disk disk, long bytes) throws IOException {
      long free = disk.freeBytes();
      if (bytes <= Room.mostMarginBytes(disk.totalBytes()) / SMALL_PARTS) {
        return 0;
      }
      if (bytes > disk.totalBytes() - floorBytes(disk)) {
        throw ApiException.invalid(
            "they take %s, and its peer's disk has at most %s for tasks"
                .formatted(
                    ByteSizes.format(bytes),
                    ByteSizes.format(Math.max(0, disk.totalBytes() - floorBytes(disk)))));
      }
      synchronized (InputSpace.this) {
        // Several tasks' inputs leave half as much again.
        long spare = Math.max(floorBytes(disk), heldBytes == 0 ? 0 : (heldBytes + bytes) / 2);
        long lacking = pendingBytes + bytes + spare - Math.min(free, disk.freeBytes());
        if (lacking <= 0) {
          set(bytes, bytes);
        }
        return Math.max(0, lacking);
      }
    }

    /** From now on the disk itself counts them. */
    void written() {
      set(held, 0);
    }

    @Override
    public void close() {
      set(0, 0);
    }

    private void set(long nextHeld, long nextPending) {
      synchronized (InputSpace.this) {
        heldBytes += nextHeld - held;
        pendingBytes += nextPending - pending;
        held = nextHeld;
        pending = nextPending;
      }
    }
  }

  private long heldBytes;
  private long pendingBytes;

  Reservation open() {
    return new Reservation();
  }

  /** The cache can be done without, so it leaves more. */
  synchronized boolean allowsCaching(Disk disk) throws IOException {
    return disk.freeBytes() - pendingBytes > Math.max(2 * floorBytes(disk), heldBytes / 2);
  }

  private static long floorBytes(Disk disk) {
    return MARGINS_KEPT * Room.mostMarginBytes(disk.totalBytes());
  }
}
