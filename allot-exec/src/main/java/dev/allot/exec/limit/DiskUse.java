package dev.allot.exec.limit;

import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.mount.CellFiles;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures a cell's folder while its task changes it. What vanishes meanwhile is left out. */
public final class DiskUse extends SimpleFileVisitor<Path> {
  private static final long BLOCK_BYTES = 4096;

  /** A character takes up to three bytes, and the kernel takes no path of 4,096. */
  private static final int LONGEST_PATH = 1024;

  /** Each holds up to 512 folders open, and a task must not use up the peer's descriptors. */
  private static final int MOST_DETOURS = 16;

  private long bytes;
  private long files;
  private int detours;
  private boolean tooDeep;

  private DiskUse() {}

  public static long bytesUnder(Path folder) {
    return under(folder).bytes;
  }

  private static DiskUse under(Path folder) {
    DiskUse use = new DiskUse();
    try {
      Files.walkFileTree(folder, use);
    } catch (IOException _) {
      // The folder is gone.
    }
    return use;
  }

  public static ScratchWatch.Footprint of(CellFiles files, List<Long> processes) {
    DiskUse use = under(files.onHost());
    Set<Object> counted = new HashSet<>();
    for (long pid : processes) {
      ProcessTree.entries(pid, "fd").forEach(open -> use.addIfDeleted(open, files, counted));
    }
    return new ScratchWatch.Footprint(use.bytes, use.files, use.tooDeep);
  }

  /** Programs often delete a temporary file as soon as they have opened it. */
  private void addIfDeleted(Path open, CellFiles cell, Set<Object> counted) {
    try {
      Path target = Files.readSymbolicLink(open);
      if (cell.contains(target)
          && target.toString().endsWith(" (deleted)")
          && counted.add(Files.readAttributes(open, BasicFileAttributes.class).fileKey())) {
        files++;
        bytes += allocatedBytes(open);
      }
    } catch (IOException _) {
      // It was closed.
    }
  }

  private static long allocatedBytes(Path file) throws IOException {
    FileStatus status = FileStatus.of(file);
    return status == null ? 0 : status.allocatedBytes();
  }

  /** Where paths grow too long, it goes on from an open folder, whose path is short. */
  @Override
  public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
    if (folder.toString().length() <= LONGEST_PATH) {
      return FileVisitResult.CONTINUE;
    }
    if (detours == MOST_DETOURS) {
      tooDeep = true;
      return FileVisitResult.SKIP_SUBTREE;
    }
    detours++;
    try (Descriptor open = Descriptor.open(folder.resolve("."))) {
      Files.walkFileTree(Path.of("/proc/self/fd/" + open.number(), "."), this);
    } catch (IOException _) {
      // It is gone.
    } finally {
      detours--;
    }
    return FileVisitResult.SKIP_SUBTREE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    files++;
    try {
      bytes += attributes.size() > BLOCK_BYTES ? allocatedBytes(file) : BLOCK_BYTES;
    } catch (IOException _) {
      // It was deleted.
    }
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) {
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult postVisitDirectory(Path folder, @Nullable IOException failure) {
    files++;
    bytes += BLOCK_BYTES;
    return FileVisitResult.CONTINUE;
  }
}
