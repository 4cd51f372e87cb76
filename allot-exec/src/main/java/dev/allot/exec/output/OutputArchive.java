package dev.allot.exec.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.allot.env.Runner;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output files of runs that have ended, in a folder for each lane. When they outgrow the
 * budget, the lane that holds the most loses its oldest, so a lane within an equal part loses none.
 */
final class OutputArchive {
  static final Duration LIFE = Duration.ofDays(7);

  /** Counting each file as at least this bounds the number of files, and the index in memory. */
  private static final long LEAST_FILE_BYTES = 16 << 10;

  /** One folder's files. */
  private static final class Shelf {
    final Path folder;
    final Deque<Kept> oldestFirst = new ArrayDeque<>();
    long bytes;

    Shelf(Path folder) {
      this.folder = folder;
    }
  }

  private static final class Kept {
    final Shelf shelf;
    final String name;
    final long bytes;
    final long endedAtMs;
    volatile boolean knownSound;

    Kept(Shelf shelf, String name, long size, long endedAtMs) {
      this.shelf = shelf;
      this.name = name;
      this.bytes = Math.max(size, LEAST_FILE_BYTES);
      this.endedAtMs = endedAtMs;
    }

    Path path() {
      return shelf.folder.resolve(name);
    }
  }

  private final Path folder;
  private final long budgetBytes;
  private final InstantSource clock;
  private final Map<Path, Shelf> shelves = new HashMap<>();
  private final Map<String, Kept> byName = new HashMap<>();
  private long keptBytes;

  /**
   * The files of runs that have outlived their peer, which must not expire as if those had ended.
   */
  private final Set<String> open = ConcurrentHashMap.newKeySet();

  private volatile boolean knowsOpenFiles;

  /** The files that would go with this disk, as far as this process knows. */
  final Set<String> unsent = ConcurrentHashMap.newKeySet();

  /** Null until it is loaded. A file's time is a reading of this. */
  private @Nullable RunningTime time;

  OutputArchive(Path folder, long budgetBytes, InstantSource clock) {
    this.folder = folder;
    this.budgetBytes = budgetBytes;
    this.clock = clock;
  }

  /** Finds what earlier starts kept. */
  private synchronized void load() throws IOException {
    if (time != null) {
      return;
    }
    List<Kept> found = new ArrayList<>();
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.find(folder, 2, (_, file) -> file.isRegularFile())) {
        for (Path file : files.toList()) {
          var attributes = Files.readAttributes(file, BasicFileAttributes.class);
          found.add(kept(file, attributes.size(), attributes.lastModifiedTime().toMillis()));
        }
      }
    }
    found.sort(Comparator.comparingLong(kept -> kept.endedAtMs));
    // Files from before data format 4 bear dates, of which the middle one is surely right.
    long firstMs =
        found.isEmpty() ? System.currentTimeMillis() : found.get((found.size() - 1) / 2).endedAtMs;
    time = new RunningTime(folder.resolve("running-time"), clock, firstMs);
    for (Kept kept : found) {
      // One that a crash cut short bears a date too, which may be far ahead.
      if (kept.endedAtMs > time.nowMs()) {
        time.stamp(kept.path());
      }
      remember(kept(kept.path(), kept.bytes, Math.min(kept.endedAtMs, time.nowMs())));
    }
  }

  /** Makes the lane's folder, and returns the path of a new file in it. */
  Path prepare(String lane, String name) throws IOException {
    load();
    withdraw(name);
    Folders.create(folder, "rwx------");
    return Folders.create(folderOf(lane), "rwx------").resolve(name);
  }

  /** It takes no lock, which a slow disk could hold. */
  void spare(String name) {
    open.add(name);
  }

  /** Until this, nothing is deleted. Call it once all open files are spared. */
  void beginExpiry() {
    knowsOpenFiles = true;
  }

  private synchronized void withdraw(String name) {
    open.remove(name);
    Kept kept = byName.get(name);
    if (kept != null) {
      forget(kept);
    }
  }

  private boolean mayDelete() {
    boolean known = knowsOpenFiles;
    List.copyOf(open).forEach(this::withdraw);
    return known;
  }

  synchronized void add(String lane, String name, long size) {
    Kept added = kept(folderOf(lane).resolve(name), size, requireNonNull(time).nowMs());
    time.stamp(added.path());
    added.knownSound = true;
    remember(added);
    trim();
  }

  /** Returns null if the file is gone, damaged or not of the lane, if one is given. */
  Runner.@Nullable Output read(@Nullable String lane, String name, long offset) {
    try {
      Kept kept = find(name);
      // Those of data format 1 lie in no lane's folder.
      if (kept == null
          || (lane != null && !List.of(folderOf(lane), folder).contains(kept.shelf.folder))) {
        return null;
      }
      try (OutputFile file = OutputFile.open(kept.path())) {
        kept.knownSound = kept.knownSound || file.isSound();
        return kept.knownSound ? file.read(offset) : null;
      }
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * Gives their sizes. The caller answers for them from now on. A draft counts only if its stream
   * has no file.
   */
  synchronized Map<String, Long> takeUnsent(int most) throws IOException {
    load();
    List<String> taken = unsent.stream().limit(most).toList();
    taken.forEach(unsent::remove);
    return taken.stream()
        .filter(
            name ->
                !name.endsWith(OutputDrafts.SUFFIX)
                    || !byName.containsKey(name.replace(OutputDrafts.SUFFIX, "")))
        .collect(Collectors.toMap(name -> name, name -> requireNonNull(byName.get(name)).bytes));
  }

  synchronized void expire() throws IOException {
    load();
    requireNonNull(time).advance();
    if (!mayDelete()) {
      return;
    }
    long tooOldMs = time.nowMs() - LIFE.toMillis();
    for (Shelf shelf : List.copyOf(shelves.values())) {
      while (!shelf.oldestFirst.isEmpty() && shelf.oldestFirst.getFirst().endedAtMs < tooOldMs) {
        dropOldest(shelf);
      }
    }
    trim();
  }

  private synchronized @Nullable Kept find(String name) throws IOException {
    load();
    return byName.get(name);
  }

  private void trim() {
    while (mayDelete() && keptBytes > budgetBytes) {
      dropOldest(Collections.max(shelves.values(), Comparator.comparingLong(each -> each.bytes)));
    }
  }

  private Kept kept(Path file, long size, long endedAtMs) {
    Shelf shelf = shelves.computeIfAbsent(file.getParent(), Shelf::new);
    return new Kept(shelf, file.getFileName().toString(), size, endedAtMs);
  }

  private void remember(Kept kept) {
    byName.put(kept.name, kept);
    unsent.add(kept.name);
    kept.shelf.oldestFirst.addLast(kept);
    kept.shelf.bytes += kept.bytes;
    keptBytes += kept.bytes;
  }

  private void forget(Kept kept) {
    kept.shelf.oldestFirst.remove(kept);
    kept.shelf.bytes -= kept.bytes;
    keptBytes -= kept.bytes;
    if (kept.shelf.oldestFirst.isEmpty()) {
      shelves.remove(kept.shelf.folder);
    }
    byName.remove(kept.name);
    unsent.remove(kept.name);
  }

  private void dropOldest(Shelf shelf) {
    Kept oldest = shelf.oldestFirst.getFirst();
    forget(oldest);
    // What cannot be deleted now is found again at the next start.
    var _ = oldest.path().toFile().delete();
  }

  /** A lane's path may be too long for a file's name. */
  private Path folderOf(String lane) {
    return folder.resolve(Hashing.farmHashFingerprint64().hashString(lane, UTF_8).toString());
  }
}
