package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Release;
import dev.allot.log.Log;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The folder that holds all that a peer keeps. It is private to its user and to one process. */
public final class DataFolder implements AutoCloseable {
  static final String FORMAT = "format";
  static final String STATE = "state";
  static final String LOCK = "lock";
  private static final Pattern FORMAT_LINE = Pattern.compile("allot data format (\\d{1,9})");

  private final Path root;
  private final FileChannel lock;

  private DataFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Opens the folder, or makes it. The message of a failure names the folder and the cause. */
  public static DataFolder open(Path root, Log log) throws IOException {
    try {
      create(root);
      var folder = new DataFolder(root.toAbsolutePath(), lock(root));
      try {
        folder.prepare(log);
      } catch (IOException e) {
        folder.close();
        throw e;
      }
      return folder;
    } catch (IOException e) {
      throw new IOException("cannot use the data folder " + root + ": " + Failures.reason(e), e);
    }
  }

  /**
   * Whether the folder's pool is at a level, or of a data format, that this release does not speak.
   */
  public static boolean hasAnotherFormat(Path root) throws IOException {
    Integer stamp = stampOf(root);
    return stamp != null && !Release.OWN.speaks(stamp);
  }

  static @Nullable Integer stampOf(Path root) throws IOException {
    Path format = root.resolve(FORMAT);
    return Files.exists(format) ? stampIn(format) : null;
  }

  /** Null if the file is damaged. */
  private static @Nullable Integer stampIn(Path format) throws IOException {
    Matcher line = FORMAT_LINE.matcher(new String(Files.readAllBytes(format), UTF_8).strip());
    return line.matches() ? Integer.valueOf(line.group(1)) : null;
  }

  /** See {@link dev.allot.env.StateFile#stamp}. */
  static void stamp(Path format, int level) throws IOException {
    DurableFiles.overwrite(
        format, lineFor(Math.max(level, requireNonNullElse(stampIn(format), 0))));
  }

  private static ByteBuffer lineFor(int level) {
    return ByteBuffer.wrap(("allot data format " + level + "\n").getBytes(UTF_8));
  }

  public Path root() {
    return root;
  }

  public Path state() {
    return root.resolve(STATE);
  }

  public Path store() {
    return root.resolve("store");
  }

  /** A folder that already holds files may be shared with others, so its mode is left alone. */
  private static void create(Path root) throws IOException {
    if (!Files.isDirectory(root)) {
      Files.createDirectories(root);
      DurableFiles.syncParent(root);
    }
    try (var entries = Files.list(root)) {
      if (entries.findAny().isEmpty()) {
        DurableFiles.makePrivateFolder(root);
      }
    }
  }

  private static FileChannel lock(Path root) throws IOException {
    FileChannel channel =
        FileChannel.open(root.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean locked;
    try {
      locked = channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      locked = false;
    }
    if (!locked) {
      channel.close();
      throw new IOException("another peer is running on it");
    }
    return channel;
  }

  private void prepare(Log log) throws IOException {
    Path format = root.resolve(FORMAT);
    if (Files.exists(format)) {
      checkStamp(format, log);
    } else {
      DurableFiles.replace(format, lineFor(Release.OWN.lowestLevel()));
    }
    DurableFiles.makePrivateFolder(state());
    // A killed process may have left a rename unsynced, which this one is about to read.
    DurableFiles.syncFolder(state());
    DurableFiles.syncFolder(root);
  }

  /**
   * Only the pool's level raises the stamp, but releases from before levels can never come back.
   */
  private static void checkStamp(Path format, Log log) throws IOException {
    Integer stamp = stampIn(format);
    if (stamp == null) {
      // All else is checksummed, so damage here need not keep the peer from healing.
      log.say(format + " is damaged; writing it again");
    }
    if (stamp == null || stamp < Release.FIRST_LEVEL) {
      stamp(format, Release.FIRST_LEVEL);
    } else if (stamp > Release.OWN.highestLevel()) {
      throw new IOException(
          "it has format %d, and this release reads formats up to %d; its pool is at level %d, so run the release that the other peers run"
              .formatted(stamp, Release.OWN.highestLevel(), stamp));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
