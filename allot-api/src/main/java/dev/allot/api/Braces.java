package dev.allot.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands a shell's lists and ranges, as in {@code a.{bam,bai}} and {@code part-{01..12}}. */
final class Braces {
  /** Each alternative is tried on each file. */
  private static final int MOST = 256;

  private static final int MOST_PAIRS = 32;

  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,9})\\.\\.(\\d{1,9})|[a-z]\\.\\.[a-z]|[A-Z]\\.\\.[A-Z]");

  /** Alternatives that are counted at once, and made only if they are asked for. */
  private record Words(long count, Supplier<Stream<String>> all) {
    Words {
      count = Math.min(count, MOST + 1);
    }

    static Words of(String word) {
      return new Words(1, () -> Stream.of(word));
    }

    Words then(Words ends) {
      return new Words(
          count * ends.count, () -> all.get().flatMap(start -> ends.all.get().map(start::concat)));
    }
  }

  private Braces() {}

  static boolean areFew(String text) {
    return text.chars().filter(c -> c == '{').count() <= MOST_PAIRS && parse(text).count() <= MOST;
  }

  /** Empty unless they {@link #areFew}. */
  static List<String> expand(String text) {
    return areFew(text) ? parse(text).all().get().toList() : List.of();
  }

  private static Words parse(String text) {
    Map<Integer, List<Integer>> cutsByStart = new TreeMap<>();
    Deque<List<Integer>> open = new ArrayDeque<>();
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      if (c == '{') {
        open.push(new ArrayList<>());
      }
      if (!open.isEmpty() && (c == '{' || c == ',' || c == '}')) {
        open.element().add(at);
        if (c == '}') {
          cutsByStart.put(open.element().getFirst(), open.pop());
        }
      }
    }
    Words words = Words.of("");
    int done = 0;
    for (List<Integer> cuts : cutsByStart.values()) {
      Words group = cuts.getFirst() < done ? null : group(text, cuts);
      if (group != null) {
        words = words.then(Words.of(text.substring(done, cuts.getFirst())).then(group));
        done = cuts.getLast() + 1;
      }
    }
    return words.then(Words.of(text.substring(done)));
  }

  /** Null if these braces, with the commas between them, are plain text. */
  private static @Nullable Words group(String text, List<Integer> cuts) {
    if (cuts.size() == 2) {
      return range(text.substring(cuts.getFirst() + 1, cuts.getLast()));
    }
    List<Words> parts = new ArrayList<>();
    for (int i = 1; i < cuts.size(); i++) {
      parts.add(parse(text.substring(cuts.get(i - 1) + 1, cuts.get(i))));
    }
    return new Words(
        parts.stream().mapToLong(Words::count).sum(),
        () -> parts.stream().flatMap(part -> part.all().get()));
  }

  private static @Nullable Words range(String text) {
    Matcher ends = RANGE.matcher(text);
    if (!ends.matches()) {
      return null;
    }
    if (ends.group(1) == null) {
      return range(text.charAt(0), text.charAt(3), Character::toString);
    }
    boolean padded = Stream.of(ends.group(1), ends.group(2)).anyMatch(end -> end.matches("0.+"));
    int width = padded ? Math.max(ends.group(1).length(), ends.group(2).length()) : 1;
    return range(
        Integer.parseInt(ends.group(1)),
        Integer.parseInt(ends.group(2)),
        number -> String.format(Locale.ROOT, "%0" + width + "d", number));
  }

  private static Words range(int a, int b, IntFunction<String> spelling) {
    return new Words(
        Math.abs(a - b) + 1L,
        () -> IntStream.rangeClosed(Math.min(a, b), Math.max(a, b)).mapToObj(spelling));
  }
}
