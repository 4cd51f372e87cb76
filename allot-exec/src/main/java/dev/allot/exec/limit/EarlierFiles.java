package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.Stamp;
import dev.allot.exec.isolation.Mounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * The files in memory that a task left before its peer restarted. Each counts until it changes, as
 * what is written later is charged to a cgroup again and must not count twice.
 */
final class EarlierFiles {
  /** A launch looks at each. */
  private static final int MOST_FILES = 1024;

  private final LeftoverNote note;
  private final List<Stamp> files = new ArrayList<>();

  /** Takes its own out of the candidates, which are sorted by size. */
  private EarlierFiles(LeftoverNote note, List<Stamp> candidates) {
    this.note = note;
    long bytes = 0;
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
    return notes.stream().map(note -> new EarlierFiles(note, candidates)).toList();
  }

  LeftoverNote note() {
    return note;
  }

  synchronized long measure() {
    files.removeIf(file -> !file.holds());
    return Math.min(note.megabytes() << 20, files.stream().mapToLong(EarlierFiles::bytesOf).sum());
  }

  private static long bytesOf(Stamp file) {
    return requireNonNull(file.status()).allocatedBytes();
  }
}
