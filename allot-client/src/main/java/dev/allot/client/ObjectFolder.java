package dev.allot.client;

import static java.util.Objects.requireNonNull;

import dev.allot.files.FileSets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The objects that the backups in one folder share. Each is named by its digest. */
record ObjectFolder(Path root) implements ObjectSaver.Sink {
  /** Its path in a folder of backups, and its entry in an archive. */
  static String nameOf(String digest) {
    return "objects/" + digest.substring(0, 2) + "/" + digest;
  }

  /** Null if it is absent or damaged, so that the next backup mends it. */
  @Override
  public byte @Nullable [] get(String digest) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(root.resolve(nameOf(digest)));
      return FileSets.digest(bytes).equals(digest) ? bytes : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public void put(String digest, byte[] bytes) throws IOException {
    if (get(digest) == null) {
      Path file = root.resolve(nameOf(digest));
      SyncedFiles.makeFolder(requireNonNull(file.getParent()));
      SyncedFiles.writeUnlisted(file, out -> out.write(bytes));
    }
  }

  /** Makes the names last, also those that an interrupted backup has left. */
  void sync() throws IOException {
    for (int first = 0; first < 256; first++) {
      Path folder = root.resolve("objects/%02x".formatted(first));
      if (Files.isDirectory(folder)) {
        SyncedFiles.sync(folder);
      }
    }
  }
}
