package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.host.Stamp;
import dev.allot.exec.mount.Mounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The files in memory that a task left before its peer restarted. Each counts until it changes, as
 * what is written later is charged to a cgroup again and must not count twice.
 */
final class EarlierFiles {
  private static final int MOST_FILES = 1024;

  /** Every launch measures, so it looks at the rest only now and then, or if these have changed. */
  private static final int LARGEST_FILES = 8;

  private static final long TRUST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeftoverNote note;
  private final List<Stamp> files = new ArrayList<>();
  private long bytes;
  private long lookedAtNanos = System.nanoTime();

  /** Takes its own out of the candidates, which are sorted by size. */
  private EarlierFiles(LeftoverNote note, Set<Stamp> candidates) {
    this.note = note;
    Iterator<Stamp> rest = candidates.iterator();
    while (rest.hasNext() && bytes < note.megabytes() << 20 && files.size() < MOST_FILES) {
      Stamp file = rest.next();
      if (note.fits(requireNonNull(file.status()))) {
        rest.remove();
        files.add(file);
        bytes += bytesOf(file);
      }
    }
  }

  /** Searches every tmpfs once. */
  static List<EarlierFiles> find(List<LeftoverNote> notes) throws IOException {
    List<Stamp> candidates = new ArrayList<>();
    FileSearch.run(
        notes.isEmpty() ? List.of() : Mounts.pointsInMemory(),
        Set.copyOf(Mounts.points()),
        (path, file) -> {
          if (notes.stream().anyMatch(note -> note.fits(file))) {
            candidates.add(new Stamp(path, file, true));
          }
        });
    candidates.sort(Comparator.comparingLong(EarlierFiles::bytesOf).reversed());
    Set<Stamp> unclaimed = new LinkedHashSet<>(candidates);
    return notes.stream().map(note -> new EarlierFiles(note, unclaimed)).toList();
  }

  LeftoverNote note() {
    return note;
  }

  synchronized long measure() {
    if (System.nanoTime() - lookedAtNanos > TRUST_NANOS
        || !files.stream().limit(LARGEST_FILES).allMatch(Stamp::holds)) {
      files.removeIf(file -> !file.holds());
      bytes = files.stream().mapToLong(EarlierFiles::bytesOf).sum();
      lookedAtNanos = System.nanoTime();
    }
    return Math.min(note.megabytes() << 20, bytes);
  }

  private static long bytesOf(Stamp file) {
    return requireNonNull(file.status()).allocatedBytes();
  }
}
