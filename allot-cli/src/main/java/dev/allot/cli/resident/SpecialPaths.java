package dev.allot.cli.resident;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds paths that only a command's own process may open: those that lead through {@code /proc}, as
 * {@code /dev/fd/63} does, and devices and named pipes. It takes any word for a path, as a wrong
 * guess costs only time.
 */
final class SpecialPaths {
  private static final Path ROOT = Path.of("/");
  private static final Path PROC = Path.of("/proc");
  private static final Path NOTHING = Path.of("/dev/null");
  private static final int MOST_LINKS = 40;

  private SpecialPaths() {}

  static boolean areAmong(List<String> arguments, Map<String, String> variables, Path folder) {
    Stream<String> named =
        variables.entrySet().stream()
            .filter(each -> each.getKey().startsWith("ALLOT_") || each.getKey().endsWith("HOME"))
            .map(Map.Entry::getValue);
    return Stream.concat(named, arguments.stream().flatMap(SpecialPaths::readingsOf))
        .anyMatch(word -> isSpecial(folder, word));
  }

  /** A value may be joined to its option. */
  private static Stream<String> readingsOf(String word) {
    return word.length() > 2 && word.startsWith("-")
        ? Stream.of(word, word.substring(word.startsWith("--") ? word.indexOf('=') + 1 : 2))
        : Stream.of(word);
  }

  private static boolean isSpecial(Path folder, String word) {
    try {
      return folder.startsWith(PROC) || isSpecial(folder, Path.of(word), MOST_LINKS);
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }

  /** {@code folder} has no links in it. */
  private static boolean isSpecial(Path folder, Path path, int linksLeft) throws IOException {
    Path at = path.isAbsolute() ? ROOT : folder;
    for (int name = 0; name < path.getNameCount(); name++) {
      Path next = at.resolve(path.getName(name)).normalize();
      if (next.equals(PROC)) {
        return true;
      }
      var found = Files.readAttributes(next, BasicFileAttributes.class, NOFOLLOW_LINKS);
      if (found.isSymbolicLink()) {
        Path target = Files.readSymbolicLink(next);
        for (int rest = name + 1; rest < path.getNameCount(); rest++) {
          target = target.resolve(path.getName(rest));
        }
        return linksLeft > 0 && isSpecial(at, target, linksLeft - 1);
      }
      if (found.isOther()) {
        return !next.equals(NOTHING);
      }
      at = next;
    }
    return false;
  }
}
