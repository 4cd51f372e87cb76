package dev.allot.api;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks paths as a shell would. {@code *}, {@code ?} and {@code [a-z]} match within a name, {@code
 * **} matches any number of names, and braces list alternatives. A folder that matches brings all
 * that is in it. Brackets and braces also match themselves, as an item may put them in a glob.
 *
 * <p>The JDK's globs are regular expressions, which a user's pattern could keep busy for hours.
 */
public final class Globs {
  public static final Globs ALL = new Globs(List.of("."));

  private static final int MAX_CHARS = 1_024;

  private final List<List<NameGlob>> patterns;

  public Globs(List<String> globs) {
    patterns = globs.stream().flatMap(Globs::readings).toList();
  }

  private static Stream<List<NameGlob>> readings(String glob) {
    Stream<List<NameGlob>> asText = Stream.of(parse(glob, false));
    if (!glob.contains("[") && !glob.contains("{")) {
      return asText;
    }
    return Stream.concat(asText, Braces.expand(glob).stream().map(each -> parse(each, true)));
  }

  private static List<NameGlob> parse(String glob, boolean classes) {
    return names(glob).stream().map(name -> new NameGlob(name, classes)).toList();
  }

  public static boolean isValid(@Nullable String glob) {
    if (glob == null || glob.isEmpty() || glob.length() > MAX_CHARS || glob.indexOf(0) >= 0) {
      return false;
    }
    return !glob.startsWith("/") && !names(glob).contains("..") && Braces.areFew(glob);
  }

  public boolean match(String path) {
    return patterns.stream().anyMatch(pattern -> placesAfter(pattern, path).get(pattern.size()));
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
  private static BitSet placesAfter(List<NameGlob> pattern, String path) {
    var places = new BitSet();
    reach(pattern, 0, places);
    for (String name : pattern.isEmpty() ? List.<String>of() : names(path)) {
      var next = new BitSet();
      for (int at = places.nextSetBit(0); at >= 0; at = places.nextSetBit(at + 1)) {
        if (at == pattern.size() || pattern.get(at).spansNames()) {
          reach(pattern, at, next);
        } else if (pattern.get(at).matches(name)) {
          reach(pattern, at + 1, next);
        }
      }
      places = next;
    }
    return places;
  }

  private static void reach(List<NameGlob> pattern, int from, BitSet places) {
    for (int at = from; !places.get(at); at++) {
      places.set(at);
      if (at == pattern.size() || !pattern.get(at).spansNames()) {
        return;
      }
    }
  }
}
