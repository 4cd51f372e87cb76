package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.codec.Codec;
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

/** The folder that holds all that a peer keeps. It is private to its user and to one process. */
public final class DataFolder implements AutoCloseable {
  private static final String FORMAT = "format";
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

  /** Whether the peer that last opened the folder was of a release with another data format. */
  public static boolean hasAnotherFormat(Path root) throws IOException {
    Path format = root.resolve(FORMAT);
    if (!Files.exists(format)) {
      return false;
    }
    var line = match(format);
    return line.matches() && Integer.parseInt(line.group(1)) != Codec.FORMAT_VERSION;
  }

  private static Matcher match(Path format) throws IOException {
    return FORMAT_LINE.matcher(new String(Files.readAllBytes(format), UTF_8).strip());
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
    var line =
        ByteBuffer.wrap(("allot data format " + Codec.FORMAT_VERSION + "\n").getBytes(UTF_8));
    if (!Files.exists(format)) {
      DurableFiles.replace(format, line);
    } else if (!isCurrent(format, log)) {
      DurableFiles.overwrite(format, line);
    }
    DurableFiles.makePrivateFolder(state());
    // A killed process may have left a rename unsynced, which this one is about to read.
    DurableFiles.syncFolder(state());
    DurableFiles.syncFolder(root);
  }

  /** An earlier format is read as it is, but its release must not open the folder again. */
  private static boolean isCurrent(Path format, Log log) throws IOException {
    var line = match(format);
    if (!line.matches()) {
      // All else is checksummed, so damage here need not keep the peer from healing.
      log.say(format + " is damaged; writing it again");
      return false;
    }
    int version = Integer.parseInt(line.group(1));
    if (version > Codec.FORMAT_VERSION) {
      throw new IOException(
          "it has format %d, and this release reads formats up to %d"
              .formatted(version, Codec.FORMAT_VERSION));
    }
    return version == Codec.FORMAT_VERSION;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
