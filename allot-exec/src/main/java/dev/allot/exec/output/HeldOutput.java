package dev.allot.exec.output;

import com.google.common.util.concurrent.Striped;
import dev.allot.env.Room;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.config.EndedStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.locks.Lock;

/** The second copies that a stable peer holds for others. They have a budget of their own. */
public final class HeldOutput {
  /** A copy that is sent again may meet its first try. */
  private final Striped<Lock> writing = Striped.lock(64);

  private final File disk;
  final OutputArchive archive;
  volatile boolean leaving;

  HeldOutput(Path folder, long budgetBytes, InstantSource clock) {
    disk = folder.resolveSibling(".").toFile();
    archive = new OutputArchive(folder, budgetBytes, clock);
    archive.beginExpiry();
  }

  /** Returns false if this peer drains, or its shards may need the room. */
  public boolean hold(String lane, EndedStream of, long startedAtMs, List<Runner.Output> pieces)
      throws IOException {
    if (leaving) {
      return false;
    }
    String name =
        OutputStore.fileName(TaskName.runOf(of.taskId(), startedAtMs), of.attempt(), of.stream());
    Lock lock = writing.get(name);
    lock.lock();
    try {
      // A drain sends again what it may hold already.
      if (archive.read(lane, name, Long.MAX_VALUE) != null) {
        return true;
      }
      if (disk.getUsableSpace() < 2 * Room.mostMarginBytes(disk.getTotalSpace())) {
        return false;
      }
      Path path = archive.prepare(lane, name);
      try (OutputFile file = OutputFile.create(path)) {
        for (Runner.Output piece : pieces) {
          if (piece.offset() > file.totalBytes()) {
            file.skipTo(piece.offset());
          }
          file.append(ByteBuffer.wrap(piece.bytes()));
        }
        if (pieces.getLast().ended()) {
          file.end();
        }
        archive.add(lane, name, file.size());
        return true;
      } catch (IOException e) {
        Files.deleteIfExists(path);
        throw e;
      }
    } finally {
      lock.unlock();
    }
  }
}
