package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupHead;
import dev.allot.api.FileRules;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * A backup that has been checked from end to end. It is a ZIP archive with a manifest and an entry
 * for each shard, in which each page follows its length. Its objects are in it, or beside it in a
 * folder.
 */
public final class BackupFile implements Closeable {
  static final String MANIFEST = "manifest.json";

  /** Has a line for each object, with its digest, a blank and its key. */
  static final String OBJECTS = "objects.txt";

  /** That of a backup in a folder. The number orders them, whatever the clocks were. */
  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-.*\\.backup");

  /** No request could carry a longer one, so a longer length is damage. */
  private static final int MOST_PAGE_BYTES = 16 << 20;

  private static final int OBJECTS_PER_PART = 4_800;

  /** Bounds the objects that are in the heap together. A larger one is there alone. */
  private static final int MOST_BYTES_AT_ONCE = 48 << 20;

  private final ZipFile zip;
  private final Manifest manifest;
  private final ObjectFolder beside;

  private final Semaphore heap = new Semaphore(MOST_BYTES_AT_ONCE, true);
  private long objects;

  /**
   * The shards are in order. Entries that it does not name are earlier releases' tries that were
   * given up.
   */
  record Manifest(BackupHead head, List<Part> shards, @Nullable Place files, @Nullable Gap gap) {}

  /**
   * The objects that its rows name, and that neither the file store nor a peer gave.
   *
   * @param keys the first few
   * @param allowed whether the operator had said to go on without them
   */
  public record Gap(long objects, List<String> keys, boolean allowed) {}

  record Listed(String key, String digest) {}

  /**
   * Where its files and long output are. A backup of 0.8.0 or before has none, and says nothing.
   */
  enum Place {
    INSIDE,
    FOLDER,
    NONE
  }

  record Part(String entry, int pages) {}

  /** Takes a page, and answers with the number of the next that it wants. */
  interface Reader {
    int take(byte[] page);
  }

  private BackupFile(ZipFile zip, Path folder, boolean checksAll) throws IOException {
    beside = new ObjectFolder(folder);
    this.zip = zip;
    manifest = PeerReply.JSON.readValue(readWhole(MANIFEST), Manifest.class);
    if (manifest.head() == null
        || manifest.shards() == null
        || manifest.shards().size() != manifest.head().shards()) {
      throw new ZipException("its manifest does not list every shard");
    }
    if (manifest.head().state() == null || !BackupChecksum.holdsFor(manifest.head().state())) {
      throw new ZipException("its head does not match its checksum");
    }
    if (checksAll) {
      for (Part part : manifest.shards()) {
        checkPages(part);
      }
      forEachPart(part -> objects += part.size());
    }
  }

  /** The archive's own sums miss what was damaged before it was written. */
  private void checkPages(Part part) throws IOException {
    try (CheckedInputStream summed = summing(part.entry())) {
      var in = new DataInputStream(summed);
      for (int number = 0; number < part.pages(); number++) {
        if (!BackupChecksum.holdsFor(in.readNBytes(Math.clamp(in.readInt(), 0, MOST_PAGE_BYTES)))) {
          throw new ZipException("a page of " + part.entry() + " does not match its checksum");
        }
      }
      requireSum(entry(part.entry()), summed);
    }
  }

  /** Reads all of it, and throws if it is cut short or damaged. A folder stands for its newest. */
  public static BackupFile open(Path file) throws IOException {
    BackupFile backup = openWithObjectsUnchecked(file);
    try {
      backup.forEachPart(
          part -> Parallel.forEach(part, object -> backup.withBytes(object, _ -> {})));
      return backup;
    } catch (IOException e) {
      backup.close();
      throw new IOException(
          "%s is cut short or damaged: %s. `allot restore --without-files` and then `--only-files` restore the rest"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  /** As {@link #open}, so that a damaged object does not take the shards' rows with it. */
  public static BackupFile openWithObjectsUnchecked(Path file) throws IOException {
    return open(file, true);
  }

  /** The newest in a folder that holds files. It is the path itself if there is no such one. */
  public static Path lastWithFiles(Path path) throws IOException {
    for (Path file : Files.isDirectory(path) ? newestFirst(path) : List.<Path>of()) {
      if (hasObjects(file)) {
        return file;
      }
    }
    return path;
  }

  /** False if it is no backup, or one that is too damaged to say. */
  static boolean hasObjects(Path file) {
    try (BackupFile backup = open(file, false)) {
      return backup.holdsFiles() && backup.entry(OBJECTS).getSize() > 0;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Unless it {@code checksAll}, it is only good for objects, each of which is checked when read.
   */
  static BackupFile open(Path file, boolean checksAll) throws IOException {
    if (Files.isDirectory(file)) {
      return open(
          newestFirst(file).stream()
              .findFirst()
              .orElseThrow(() -> new IOException("the folder " + file + " has no backup")),
          checksAll);
    }
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(
          file + " is not a plain file; a backup is read twice, so save it first");
    }
    try {
      ZipFile zip = new ZipFile(file.toFile());
      try {
        return new BackupFile(zip, requireNonNull(file.toRealPath().getParent()), checksAll);
      } catch (IOException e) {
        zip.close();
        throw e;
      }
    } catch (ZipException | EOFException | JsonProcessingException e) {
      throw new IOException(
          file + " is cut short or damaged, or is no backup: " + e.getMessage(), e);
    }
  }

  public BackupHead head() {
    return manifest.head();
  }

  /** False if it was made without the files and long output that it names. */
  public boolean holdsFiles() {
    return manifest.files() != null && manifest.files() != Place.NONE;
  }

  /** Whether its pool had a file store, of which it holds nothing. */
  public boolean lacksFiles() {
    return !holdsFiles() && (head().hasFileStore() != null || head().fileHold() != null);
  }

  /** Null if it lacks nothing, or was saved by a release that did not say. */
  public @Nullable Gap gap() {
    return manifest.gap();
  }

  /** How many of the file store's it holds. */
  public long objects() {
    return objects;
  }

  /** Reads the list of its objects a part at a time, as that grows with the pool. */
  void forEachPart(Parallel.Step<List<Listed>> action) throws IOException {
    if (!holdsFiles()) {
      return;
    }
    try (CheckedInputStream summed = summing(OBJECTS)) {
      SortedSpool.Lines lines = new BufferedReader(new InputStreamReader(summed, UTF_8))::readLine;
      for (List<String> some; (some = lines.next(OBJECTS_PER_PART)) != null; ) {
        List<Listed> part = new ArrayList<>();
        for (String line : some) {
          String[] words = line.split(" ", 2);
          if (words.length < 2 || !FileRules.isDigest(words[0])) {
            throw new ZipException(OBJECTS + " has a damaged line");
          }
          part.add(new Listed(words[1], words[0]));
        }
        action.take(part);
      }
      requireSum(entry(OBJECTS), summed);
    }
  }

  /** It is 0 if the object is missing. */
  long sizeOf(Listed object) {
    String name = ObjectFolder.nameOf(object.digest());
    if (manifest.files() == Place.FOLDER) {
      return beside.root().resolve(name).toFile().length();
    }
    ZipEntry entry = zip.getEntry(name);
    return entry == null ? 0 : entry.getSize();
  }

  /** Throws a {@link ZipException} if the object is missing or damaged. */
  void withBytes(Listed object, Parallel.Step<byte[]> action) throws IOException {
    String name = ObjectFolder.nameOf(object.digest());
    boolean inside = manifest.files() == Place.INSIDE;
    int permits = Math.clamp(sizeOf(object), 0, MOST_BYTES_AT_ONCE);
    heap.acquireUninterruptibly(permits);
    try {
      byte[] bytes = inside ? readWhole(name) : beside.get(object.digest());
      if (bytes == null || (inside && !FileSets.digest(bytes).equals(object.digest()))) {
        throw new ZipException(name + ", which holds " + object.key() + ", is missing or damaged");
      }
      action.take(bytes);
    } finally {
      heap.release(permits);
    }
  }

  private static List<Path> newestFirst(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> numberOf(file) >= 0)
          .sorted(
              Comparator.comparingLong(BackupFile::numberOf)
                  .thenComparing(Path::toString)
                  .reversed())
          .toList();
    }
  }

  private static long numberOf(Path file) {
    Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }

  /** The random part keeps two backups that begin together from replacing each other. */
  static Path nextIn(Path folder) throws IOException {
    long number = newestFirst(folder).stream().findFirst().map(BackupFile::numberOf).orElse(0L) + 1;
    return folder.resolve(
        String.format(
            Locale.ROOT,
            "%06d-%2$tY%2$tm%2$tdT%2$tH%2$tM%2$tSZ-%3$.8s.backup",
            number,
            ZonedDateTime.now(ZoneOffset.UTC),
            UUID.randomUUID()));
  }

  /** Returns the reader's last answer. */
  int read(int shard, Reader reader) throws IOException {
    Part part = manifest.shards().get(shard);
    try (var in = new DataInputStream(zip.getInputStream(zip.getEntry(part.entry())))) {
      int wanted = 0;
      for (int number = 0; wanted < part.pages(); number++) {
        if (wanted < number) {
          throw new IOException(
              "shard " + shard + " has lost pages that it was sent; restore it again");
        }
        byte[] page = in.readNBytes(in.readInt());
        wanted = number == wanted ? reader.take(page) : wanted;
      }
      return wanted;
    }
  }

  /** {@link ZipFile} does not compare checksums itself. */
  private static void requireSum(ZipEntry entry, CheckedInputStream read) throws IOException {
    if (read.read() >= 0 || read.getChecksum().getValue() != entry.getCrc()) {
      throw new ZipException(entry.getName() + " does not match its checksum");
    }
  }

  private byte[] readWhole(String name) throws IOException {
    try (CheckedInputStream in = summing(name)) {
      byte[] text = in.readAllBytes();
      requireSum(entry(name), in);
      return text;
    }
  }

  private CheckedInputStream summing(String name) throws IOException {
    return new CheckedInputStream(zip.getInputStream(entry(name)), new CRC32());
  }

  private ZipEntry entry(String name) throws ZipException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new ZipException("it lacks " + name);
    }
    return entry;
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
