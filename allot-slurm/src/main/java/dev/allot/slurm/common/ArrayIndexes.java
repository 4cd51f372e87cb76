package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists such as {@code 1,3,10-20:5}. */
public final class ArrayIndexes {
  /** An index has six digits in the id of its element. */
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,6})(?:-(\\d{1,6})(?::([1-9]\\d{0,5}))?)?");

  private ArrayIndexes() {}

  /** In order, and each once. Empty if the text is no such list. */
  public static List<Long> parse(String text) {
    var indexes = new BitSet();
    for (String range : SlurmOptions.split(text.replaceFirst("^\\[(.*)]$", "$1"))) {
      Matcher parts = RANGE.matcher(range);
      if (!parts.matches()) {
        return List.of();
      }
      int first = Integer.parseInt(parts.group(1));
      int last = Integer.parseInt(requireNonNullElse(parts.group(2), parts.group(1)));
      int step = Integer.parseInt(requireNonNullElse(parts.group(3), "1"));
      if (last < first) {
        return List.of();
      }
      for (int index = first; index <= last; index += step) {
        indexes.set(index);
      }
    }
    return indexes.stream().asLongStream().boxed().toList();
  }

  /** They must be in order. */
  public static String format(List<Long> indexes) {
    List<String> ranges = new ArrayList<>();
    int from = 0;
    for (int to = 0; to < indexes.size(); to++) {
      if (to + 1 == indexes.size() || indexes.get(to + 1) != indexes.get(to) + 1) {
        ranges.add(indexes.get(from) + (to == from ? "" : "-" + indexes.get(to)));
        from = to + 1;
      }
    }
    return String.join(",", ranges);
  }
}
