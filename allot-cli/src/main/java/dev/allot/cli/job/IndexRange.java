package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.allot.api.ApiException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Indexes from first to last, both included.
 *
 * @param width the digits to which an index is padded with zeros, as in {@code 008-010}; else 0
 */
record IndexRange(long first, long last, long step, int width) {
  private static final String TO = "[-\u2013]|\\.\\.";
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,15})(?:(?:" + TO + ")(\\d{1,15})(?:(?::|\\.\\.)([1-9]\\d{0,14}))?)?");
  private static final Pattern BRACKETED = Pattern.compile("(?s)\\[(.*)]|\\{(.*)}");
  private static final Pattern SEPARATOR = Pattern.compile("\\s*,\\s*|\\s+");

  /** Reads a list such as {@code 1,5,10-90:10} or {@code {1..9}}, and sorts it. */
  static List<IndexRange> parseAll(String text) {
    Matcher bracketed = BRACKETED.matcher(text.strip());
    String list =
        bracketed.matches() ? requireNonNullElse(bracketed.group(1), bracketed.group(2)) : text;
    // "1 -5" stays as it is, to be refused: it may be meant as a negative index.
    String tight = list.strip().replaceAll("\\s+(" + TO + ")\\s+", "$1");
    List<IndexRange> ranges =
        SEPARATOR
            .splitAsStream(tight)
            .map(IndexRange::parse)
            .sorted(Comparator.comparingLong(IndexRange::first))
            .toList();
    if (ranges.isEmpty()) {
      throw invalid("it names no index");
    }
    int width = ranges.stream().mapToInt(IndexRange::width).max().orElseThrow();
    List<IndexRange> open = new ArrayList<>();
    for (IndexRange range : ranges) {
      // This also catches 1-10,000, which would otherwise be eleven tasks.
      if (range.item(range.first).length() < width) {
        throw invalid(
            "'%s' mixes indexes with and without leading zeros; a comma parts indexes, not thousands"
                .formatted(text));
      }
      open.removeIf(earlier -> earlier.last < range.first);
      open.forEach(range::checkApartFrom);
      open.add(range);
    }
    return ranges;
  }

  /** As {@link #parseAll} reads them, or empty if that takes too many characters. */
  static String write(long[] indexes, int mostChars) {
    long[] sorted = Arrays.stream(indexes).sorted().toArray();
    var text = new StringJoiner(",");
    for (int first = 0, last;
        first < sorted.length && text.length() <= mostChars;
        first = last + 1) {
      last = Math.min(first + 1, sorted.length - 1);
      long step = sorted[last] - sorted[first];
      while (last + 1 < sorted.length && sorted[last + 1] - sorted[last] == step) {
        last++;
      }
      text.add(sorted[first] + "-" + sorted[last] + (step > 1 ? ":" + step : ""));
    }
    return text.length() <= mostChars ? text.toString() : "";
  }

  boolean contains(long index) {
    return index >= first && index <= last && (index - first) % step == 0;
  }

  /** Ranges with steps may interleave, as {@code 1-9:2,2-10:4} does. */
  private void checkApartFrom(IndexRange other) {
    if (step < other.step) {
      other.checkApartFrom(this);
      return;
    }
    long index = first + step * Math.max(0, Math.ceilDiv(other.first - first, step));
    // After this many steps, the remainders by the other's step repeat.
    for (long left = other.step; left > 0 && index <= Math.min(last, other.last); left--) {
      if ((index - other.first) % other.step == 0) {
        throw invalid("the ranges overlap at " + index);
      }
      index += step;
    }
  }

  long size() {
    return (last - first) / step + 1;
  }

  String item(long index) {
    return Strings.padStart(Long.toString(index), width, '0');
  }

  private static IndexRange parse(String text) {
    Matcher parts = RANGE.matcher(text);
    if (!parts.matches()) {
      throw invalid("'" + text + "' is not a range such as 7, 0-999 or 0-999:10");
    }
    String first = parts.group(1);
    String last = requireNonNullElse(parts.group(2), first);
    var range =
        new IndexRange(
            Long.parseLong(first),
            Long.parseLong(last),
            Long.parseLong(requireNonNullElse(parts.group(3), "1")),
            Math.max(paddedWidth(first), paddedWidth(last)));
    if (range.last < range.first) {
      throw invalid("'" + text + "' ends before it starts");
    }
    return range;
  }

  private static int paddedWidth(String digits) {
    return digits.length() > 1 && digits.startsWith("0") ? digits.length() : 0;
  }

  private static ApiException invalid(String cause) {
    return ApiException.invalid("--array: " + cause);
  }
}
