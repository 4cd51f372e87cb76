package dev.allot.testkit;

import com.google.common.primitives.Ints;
import dev.allot.env.DiskException;
import dev.allot.env.StateFile;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One process's handle on the state files of its disk. */
final class SimulatedStateFile implements StateFile {
  private final Disk disk;
  private final ProcessLoop loop;
  private long busyUntilMicros;
  private long busySinceMicros;

  SimulatedStateFile(Disk disk, ProcessLoop loop) {
    this.disk = disk;
    this.loop = loop;
  }

  @Override
  public byte @Nullable [] read(String name) {
    if (disk.failingFileReads > 0) {
      disk.failingFileReads--;
      throw new DiskException(name + ": input/output error", false, null);
    }
    if (disk.damagedFiles.contains(name)) {
      throw new DiskException(name + ": checksum mismatch", true, null);
    }
    return disk.files.get(name);
  }

  @Override
  public void write(String name, byte[] content, Runnable onDurable) {
    if (disk.full || content.length > disk.mostFileBytes || !loop.alive()) {
      return;
    }
    disk.unsyncedFiles.add(Map.entry(name, content));
    if (busyUntilMicros <= loop.nowMicros()) {
      busySinceMicros = loop.nowMicros();
    }
    // An atomic replacement syncs the file, and then its folder.
    busyUntilMicros =
        Math.max(busyUntilMicros, Math.max(loop.nowMicros(), disk.hungUntilMicros))
            + disk.beginSync()
            + disk.beginSync();
    loop.inBackground(
        busyUntilMicros - loop.nowMicros(),
        () -> {
          disk.finishFileWrite();
          busySinceMicros = loop.nowMicros();
          loop.execute(onDurable);
        });
  }

  @Override
  public void reserve(String name, int bytes, Runnable onReserved) {
    if (!disk.full && bytes <= disk.mostFileBytes) {
      loop.inBackground(disk.beginSync(), () -> loop.execute(onReserved));
    }
  }

  @Override
  public void stamp(int level, Runnable onDurable) {
    write(Disk.STAMP, Ints.toByteArray(Math.max(level, disk.stamp())), onDurable);
  }

  @Override
  public boolean isCopy() {
    return disk.copied;
  }

  @Override
  public long busyMs() {
    return busyUntilMicros > loop.nowMicros() ? (loop.nowMicros() - busySinceMicros) / 1000 : 0;
  }
}
