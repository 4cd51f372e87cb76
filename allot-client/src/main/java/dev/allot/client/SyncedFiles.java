package dev.allot.client;

import static java.util.Objects.requireNonNull;

import dev.allot.files.Parallel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Makes files and folders that only their owner can read, and that last through a power cut. */
final class SyncedFiles {
  /** A signal ends the process without running any finally block. */
  private static final Set<Path> PARTIAL = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> PARTIAL.forEach(file -> file.toFile().delete())));
  }

  private SyncedFiles() {}

  /** The file appears once it is whole. */
  static void write(Path target, Parallel.Step<OutputStream> content) throws IOException {
    writeUnlisted(target, content);
    sync(requireNonNull(target.getParent()));
  }

  /** As {@link #write}, but its name lasts only after a {@link #sync} of its folder. */
  static void writeUnlisted(Path target, Parallel.Step<OutputStream> content) throws IOException {
    Path folder = requireNonNull(target.getParent()).toRealPath();
    Path partial = Files.createTempFile(folder, target.getFileName() + ".", ".partial");
    PARTIAL.add(partial);
    try {
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        content.take(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
      PARTIAL.remove(partial);
    }
  }

  /** For scratch. It is gone when it is closed, or when the process ends in any way. */
  static FileChannel unnamedIn(Path folder) throws IOException {
    return FileChannel.open(
        Files.createTempFile(folder, "allot-", ".spool"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  static void makeFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = requireNonNull(folder.toAbsolutePath().getParent());
      makeFolder(parent);
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
  }

  static void sync(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }
}
