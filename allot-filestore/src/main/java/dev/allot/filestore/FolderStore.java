package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.allot.files.Slices;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Objects as files in a folder that all peers share. Only the peers' account can enter what it
 * makes. The folder may be unmounted at any moment, so each call opens it once, and finds the mark
 * in that very folder.
 */
public record FolderStore(Path root) implements ObjectStore {
  static final String DRAFT = "draft";
  private static final int OBJECTS_PER_PAGE = 1_000;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final Set<OpenOption> READ = Set.of(StandardOpenOption.READ);

  @SuppressWarnings("StreamResourceLeak") // The caller closes it.
  private SecureDirectoryStream<Path> openFor(String key) throws IOException {
    var top = (SecureDirectoryStream<Path>) Files.newDirectoryStream(root);
    try {
      if (!key.equals(MARK) && attributes(top, MARK) == null) {
        throw new NoSuchFileException(root.resolve(MARK).toString());
      }
      return top;
    } catch (IOException e) {
      top.close();
      throw e;
    }
  }

  private static @Nullable BasicFileAttributes attributes(
      SecureDirectoryStream<Path> top, String key) throws IOException {
    try {
      return top.getFileAttributeView(Path.of(key), BasicFileAttributeView.class).readAttributes();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    try (var top = openFor(key)) {
      Path folder = requireNonNull(root.resolve(key).getParent());
      make(folder);
      Path draft = Files.createTempFile(folder, DRAFT, "");
      try {
        try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
          Slices.write(out, 0, bytes);
          out.force(false);
        }
        top.move(Path.of(key).resolveSibling(draft.getFileName()), top, Path.of(key));
      } catch (IOException e) {
        Files.deleteIfExists(draft);
        throw e;
      }
      sync(folder);
    }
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
    try (var top = openFor(key)) {
      try (var in = (FileChannel) top.newByteChannel(Path.of(key), READ)) {
        return Slices.read(in, 0, Math.toIntExact(in.size()));
      } catch (NoSuchFileException _) {
        return null;
      }
    }
  }

  @Override
  public @Nullable Long size(String key) throws IOException {
    try (var top = openFor(key)) {
      BasicFileAttributes file = attributes(top, key);
      return file == null ? null : Long.valueOf(file.size());
    }
  }

  @Override
  public boolean delete(String key) throws IOException {
    try (var top = openFor(key)) {
      try {
        top.deleteFile(Path.of(key));
      } catch (NoSuchFileException _) {
        // Another sweep came first.
      }
      return true;
    }
  }

  @Override
  public Pages pages(String prefix) {
    return new Walk(prefix);
  }

  /** A folder may have millions of objects, so it stays open from one page to the next. */
  private final class Walk implements Pages {
    private final Deque<String> ahead = new ArrayDeque<>();
    private String folder = "";
    private Iterator<Path> entries = Collections.emptyIterator();

    /** A reader may stop at any page. */
    private Cleaner.Cleanable closer = () -> {};

    Walk(String prefix) {
      ahead.add(prefix);
    }

    @Override
    public @Nullable List<Listed> next() throws IOException {
      try {
        if (!entries.hasNext() && ahead.isEmpty()) {
          return null;
        }
        try (var top = openFor("")) {
          if (!entries.hasNext()) {
            enter(top, ahead.pop());
          }
          return page(top);
        }
      } catch (DirectoryIteratorException e) {
        throw e.getCause();
      } finally {
        Reference.reachabilityFence(this);
      }
    }

    @SuppressWarnings("StreamResourceLeak") // Its closer does that.
    private void enter(SecureDirectoryStream<Path> top, String prefix) throws IOException {
      try {
        DirectoryStream<Path> open = top.newDirectoryStream(Path.of(prefix));
        closer = CLEANER.register(this, closing(open));
        folder = prefix;
        entries = open.iterator();
      } catch (NoSuchFileException _) {
        // It has no objects.
      }
    }

    private List<Listed> page(SecureDirectoryStream<Path> top) throws IOException {
      List<Listed> objects = new ArrayList<>();
      while (objects.size() < OBJECTS_PER_PAGE && entries.hasNext()) {
        String key = folder + entries.next().getFileName();
        // A draft may have gone.
        BasicFileAttributes file = attributes(top, key);
        if (file != null && file.isDirectory()) {
          ahead.push(key + "/");
        } else if (file != null) {
          objects.add(new Listed(key, file.size(), file.lastModifiedTime().toMillis()));
        }
      }
      if (!entries.hasNext()) {
        closer.clean();
      }
      return objects;
    }
  }

  private static Runnable closing(DirectoryStream<Path> folder) {
    return () -> {
      try {
        folder.close();
      } catch (IOException _) {
        // It was only read.
      }
    };
  }

  @Override
  public List<String> folders(String prefix) throws IOException {
    try (var top = openFor(prefix)) {
      return names(top, prefix);
    }
  }

  private static List<String> names(SecureDirectoryStream<Path> top, String prefix)
      throws IOException {
    try (var entries = top.newDirectoryStream(Path.of(prefix))) {
      return Streams.stream(entries).map(entry -> entry.getFileName().toString()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }
}
