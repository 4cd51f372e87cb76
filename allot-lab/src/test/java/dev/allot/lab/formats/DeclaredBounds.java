package dev.allot.lab.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads `formats/bounds.txt`, and finds what it must list. */
final class DeclaredBounds {
  private static final Pattern COLLECTION =
      Pattern.compile("  (\\w+): ((List|Set|Map)<.*|(?!byte)\\w+\\[].*)");
  private static final Pattern CONSTANT = Pattern.compile("(\\w+\\.[A-Z_]+)(:.*)?");

  private DeclaredBounds() {}

  /** As `Record component`. An array of bytes counts as text. */
  static List<String> collectionsIn(String description) {
    List<String> found = new ArrayList<>();
    String record = "";
    for (String line : description.lines().toList()) {
      Matcher component = COLLECTION.matcher(line);
      if (component.matches()) {
        found.add(record + " " + component.group(1));
      } else if (!line.startsWith(" ")) {
        record = line.split(" ", 2)[0];
      }
    }
    return found;
  }

  static List<String> listedIn(String table) {
    return table
        .lines()
        .filter(line -> line.startsWith(" "))
        .map(line -> line.strip().split(" ", -1))
        .flatMap(words -> Stream.of(words).skip(1).map(component -> words[0] + " " + component))
        .toList();
  }

  static List<String> constantsIn(String table) {
    return table
        .lines()
        .map(CONSTANT::matcher)
        .filter(Matcher::matches)
        .map(heading -> heading.group(1))
        .toList();
  }
}
