package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;

/** Reads {@code /proc}, where any process may end at any moment. */
final class ProcessTree {
  private ProcessTree() {}

  /** Parents come before their children. */
  static List<Long> descendants(long root) {
    return descendants(root, root);
  }

  /** Leaves out one process with its own descendants. */
  static List<Long> descendants(long root, long except) {
    List<Long> found = new ArrayList<>(List.of(root));
    Set<Long> seen = new HashSet<>(found);
    seen.add(except);
    for (int next = 0; next < found.size(); next++) {
      for (Path thread : entries(found.get(next), "task")) {
        StringTokenizer children = new StringTokenizer(read(thread.resolve("children")));
        while (children.hasMoreTokens()) {
          long child = Long.parseLong(children.nextToken());
          if (seen.add(child)) {
            found.add(child);
          }
        }
      }
    }
    return found.subList(1, found.size());
  }

  static List<Path> entries(long pid, String folder) {
    try {
      return Folders.list(Path.of("/proc/" + pid, folder));
    } catch (IOException _) {
      return List.of();
    }
  }

  static Counters status(long pid) {
    return new Counters(read(Path.of("/proc/" + pid, "status")));
  }

  /** A process's name may hold any bytes. */
  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
