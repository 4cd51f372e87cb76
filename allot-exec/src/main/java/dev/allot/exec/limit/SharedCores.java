package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.host.Folders;
import dev.allot.exec.mount.HiddenPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The one CPU group that holds the cells of all of a pool's peers on the same cores, so that a
 * task's weight counts against a neighbour's tasks too. Each peer also has an empty group there,
 * which tells the others its slots, and after which its cells are named.
 *
 * <p>This is for cgroup v1. Under version 2, peers that share a cgroup get no controllers.
 */
public final class SharedCores {
  private static final String PREFIX = "allot-tasks-";
  private static final String CELL_MARK = ".";

  /** The least that a group can have. */
  private static final int SHARES_PER_SLOT = 2;

  private SharedCores() {}

  /** Only names it. */
  static Cgroup below(Cgroup peers, Path pool) throws IOException {
    String cores =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed:"))
            .findFirst()
            .orElse("");
    return peers.child(PREFIX + HiddenPaths.nameOf(pool.resolve(cores)).substring(0, 16));
  }

  /** Whether this is a peer's own group in such a one. */
  static boolean holds(Path root) {
    return String.valueOf(requireNonNull(root.getParent()).getFileName()).startsWith(PREFIX);
  }

  static Cgroup cell(Cgroup root, String name) {
    return root.parent().child(root.folder().getFileName() + CELL_MARK + name);
  }

  static void declare(Cgroup root, int slots) throws IOException {
    root.setWeight(SHARES_PER_SLOT * Math.max(1, slots));
  }

  /** Of all the peers there. */
  static int slots(Cgroup root) throws IOException {
    int shares = 0;
    for (Path entry : Folders.list(root.parent().folder())) {
      if (!entry.getFileName().toString().contains(CELL_MARK) && Files.isDirectory(entry)) {
        shares += Integer.parseInt(new Cgroup(entry, false).read("cpu.shares").strip());
      }
    }
    return shares / SHARES_PER_SLOT;
  }

  /** The groups that belong to this root, though they lie beside it. */
  public static List<Path> cellsOf(Path root) {
    try {
      return !holds(root)
          ? List.of()
          : Folders.list(requireNonNull(root.getParent())).stream()
              .filter(entry -> entry.toString().startsWith(root + CELL_MARK))
              .toList();
    } catch (IOException _) {
      // The last peer has left.
      return List.of();
    }
  }

  /** Comes after a root is removed. The kernel refuses it while a neighbour remains. */
  public static void leave(Path root) {
    if (holds(root)) {
      var _ = requireNonNull(root.getParent()).toFile().delete();
    }
  }
}
