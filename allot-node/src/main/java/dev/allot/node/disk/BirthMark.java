package dev.allot.node.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * An empty file that is named after its own birth time, which no copy can keep. Each process makes
 * a new one, so that a copy also shows if it is written over the folder. One rename makes it, so a
 * crash cannot leave a false one. Where in doubt, a folder counts as the original.
 */
record BirthMark(Path folder) {
  private static final String PREFIX = "born-";
  private static final FileTime LONG_AGO = FileTime.from(1, TimeUnit.DAYS);

  /** Others, such as those over a network or FUSE, may make up a birth time at each mount. */
  private static final Set<String> KEEP_BIRTH_TIMES =
      Set.of("ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "overlay", "tmpfs");

  boolean showsACopy() {
    try {
      for (Path mark : marks()) {
        if (!mark.equals(nameFor(mark)) && hasBirthTime(mark)) {
          return true;
        }
      }
    } catch (IOException _) {
      // The peer's own reads deal with a disk that fails.
    }
    return false;
  }

  /** Takes the folder for the original from now on. */
  void renew() throws IOException {
    for (Path mark : marks()) {
      Files.delete(mark);
    }
    Path draft = folder.resolve("birth.new");
    try {
      Files.deleteIfExists(draft);
      Files.createFile(draft);
      if (hasBirthTime(draft)) {
        Files.move(draft, nameFor(draft), StandardCopyOption.ATOMIC_MOVE);
      }
      Files.deleteIfExists(draft);
    } catch (IOException _) {
      // A peer must start on a full disk, and its next start tries again.
    }
    DurableFiles.syncFolder(folder);
  }

  private List<Path> marks() throws IOException {
    List<Path> marks = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, PREFIX + "*")) {
      entries.forEach(marks::add);
    }
    return marks;
  }

  private Path nameFor(Path file) throws IOException {
    return folder.resolve(PREFIX + birthOf(file).to(TimeUnit.NANOSECONDS));
  }

  /** Where Linux gives none, Java gives the time of the last change in its place. */
  private static boolean hasBirthTime(Path file) throws IOException {
    Files.setLastModifiedTime(file, LONG_AGO);
    return KEEP_BIRTH_TIMES.contains(Files.getFileStore(file).type())
        && birthOf(file).compareTo(LONG_AGO) > 0;
  }

  private static FileTime birthOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }
}
