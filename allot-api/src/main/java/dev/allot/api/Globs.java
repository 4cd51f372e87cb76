package dev.allot.api;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks paths as a shell would. {@code *} and {@code ?} match within a name, and {@code **} matches
 * any number of names. A folder that matches brings all that is in it.
 *
 * <p>The JDK's globs are regular expressions, which a user's pattern could keep busy for hours.
 */
public final class Globs {
  private static final int MAX_CHARS = 1_024;
  private static final String ANY_NAMES = "**";

  private final List<List<String>> patterns;

  public Globs(List<String> globs) {
    patterns = globs.stream().map(Globs::names).toList();
  }

  public static boolean isValid(@Nullable String glob) {
    return glob != null
        && !glob.isEmpty()
        && glob.length() <= MAX_CHARS
        && glob.indexOf(0) < 0
        && !glob.startsWith("/")
        && !names(glob).contains("..");
  }

  public boolean match(String path) {
    return patterns.stream()
        .anyMatch(pattern -> placesAfter(pattern, path).contains(pattern.size()));
  }

  public boolean mayMatchIn(String folder) {
    return patterns.stream().anyMatch(pattern -> !placesAfter(pattern, folder).isEmpty());
  }

  private static List<String> names(String path) {
    return Stream.of(path.split("/", -1))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .toList();
  }

  /** How far into the pattern the path can lead. */
  private static Set<Integer> placesAfter(List<String> pattern, String path) {
    Set<Integer> places = new HashSet<>();
    reach(pattern, 0, places);
    for (String name : names(path)) {
      Set<Integer> next = new HashSet<>();
      for (int at : places) {
        if (at == pattern.size() || pattern.get(at).equals(ANY_NAMES)) {
          reach(pattern, at, next);
        } else if (matches(pattern.get(at).codePoints().toArray(), name.codePoints().toArray())) {
          reach(pattern, at + 1, next);
        }
      }
      places = next;
    }
    return places;
  }

  private static void reach(List<String> pattern, int at, Set<Integer> places) {
    if (places.add(at) && at < pattern.size() && pattern.get(at).equals(ANY_NAMES)) {
      reach(pattern, at + 1, places);
    }
  }

  private static boolean matches(int[] pattern, int[] name) {
    int p = 0;
    int star = -1;
    int resume = 0;
    for (int n = 0; n < name.length; ) {
      if (p < pattern.length && pattern[p] == '*') {
        star = p++;
        resume = n;
      } else if (p < pattern.length && (pattern[p] == '?' || pattern[p] == name[n])) {
        p++;
        n++;
      } else if (star >= 0) {
        p = star + 1;
        n = ++resume;
      } else {
        return false;
      }
    }
    return Arrays.stream(pattern, p, pattern.length).allMatch(rest -> rest == '*');
  }
}
