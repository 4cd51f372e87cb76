package dev.allot.filestore;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.allot.exec.host.Folders;
import dev.allot.files.Slices;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects as files in a folder that all peers share. Only the peers' account can enter what it
 * makes.
 */
public record FolderStore(Path root) implements ObjectStore {
  @Override
  public void put(String key, byte[] bytes) throws IOException {
    Path file = root.resolve(key);
    Path folder = requireNonNull(file.getParent());
    make(folder);
    Path draft = Files.createTempFile(folder, "draft", "");
    try {
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        Slices.write(out, 0, bytes);
        out.force(false);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    sync(folder);
  }

  /** Never the root, which is missing when its disk is not mounted. */
  private void make(Path folder) throws IOException {
    if (!folder.equals(root) && !Files.isDirectory(folder)) {
      Path parent = requireNonNull(folder.getParent());
      make(parent);
      try {
        Files.createDirectory(
            folder,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      } catch (FileAlreadyExistsException _) {
        // Another writer came first.
      }
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    try (FileChannel in = FileChannel.open(root.resolve(key))) {
      return Slices.read(in, 0, Math.toIntExact(in.size()));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public boolean has(String key) {
    return Files.exists(root.resolve(key));
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  @Override
  public List<Listed> list(String prefix) throws IOException {
    List<Listed> all = new ArrayList<>();
    for (String name : folders(prefix)) {
      try {
        var file =
            Files.readAttributes(
                root.resolve(prefix + name), BasicFileAttributes.class, NOFOLLOW_LINKS);
        if (file.isDirectory()) {
          all.addAll(list(prefix + name + "/"));
        } else {
          all.add(new Listed(prefix + name, file.size(), file.lastModifiedTime().toMillis()));
        }
      } catch (NoSuchFileException _) {
        // It was a draft.
      }
    }
    return all;
  }

  @Override
  public List<String> folders(String prefix) throws IOException {
    try {
      return Folders.list(root.resolve(prefix)).stream()
          .map(entry -> entry.getFileName().toString())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
