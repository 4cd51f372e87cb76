package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists such as {@code 1,3,10-20:5}. */
public final class ArrayIndexes {
  /** An index has six digits in the id of its element. */
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,6})(?:-(\\d{1,6})(?::([1-9]\\d{0,5}))?)?");

  private ArrayIndexes() {}

  /** In order, and each once. Empty if the text is no such list. */
  public static List<Long> parse(String text) {
    return parse(text, Long.MAX_VALUE);
  }

  /** Also empty if it names more than {@code most}. */
  public static List<Long> parse(String text, long most) {
    var indexes = new BitSet();
    long named = 0;
    for (String range : text.replaceFirst("^\\[(.*)]$", "$1").split(",", -1)) {
      Matcher parts = RANGE.matcher(range.strip());
      if (range.isBlank()) {
        continue;
      } else if (!parts.matches()) {
        return List.of();
      }
      int first = Integer.parseInt(parts.group(1));
      int last = Integer.parseInt(requireNonNullElse(parts.group(2), parts.group(1)));
      int step = Integer.parseInt(requireNonNullElse(parts.group(3), "1"));
      named += 1 + (last - first) / step;
      if (last < first || named > most) {
        return List.of();
      }
      if (step == 1) {
        indexes.set(first, last + 1);
      }
      for (int index = first; step > 1 && index <= last; index += step) {
        indexes.set(index);
      }
    }
    return new Indexes(indexes);
  }

  /** They must be in order. */
  public static String format(List<Long> indexes) {
    if (indexes instanceof Indexes compact) {
      return format(compact.bits);
    }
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

  public static String format(BitSet indexes) {
    var ranges = new StringJoiner(",");
    for (int from = indexes.nextSetBit(0); from >= 0; ) {
      int end = indexes.nextClearBit(from);
      ranges.add(end == from + 1 ? Integer.toString(from) : from + "-" + (end - 1));
      from = indexes.nextSetBit(end);
    }
    return ranges.toString();
  }

  /** Of lists that are each in order. It is quick for those that {@link #parse} gave. */
  public static List<Long> union(List<List<Long>> lists) {
    var all = new BitSet();
    for (List<Long> list : lists) {
      if (list instanceof Indexes compact) {
        all.or(compact.bits);
      } else if (list.getLast() < 1_000_000) {
        list.forEach(index -> all.set(index.intValue()));
      } else {
        return lists.stream().flatMap(List::stream).sorted().distinct().toList();
      }
    }
    return new Indexes(all);
  }

  /** It spells its indexes out only if one in the middle is asked for. */
  private static final class Indexes extends AbstractList<Long> implements RandomAccess {
    private final BitSet bits;
    private final int size;
    private volatile int @Nullable [] all;

    Indexes(BitSet bits) {
      this.bits = bits;
      size = bits.cardinality();
    }

    @Override
    public Long get(int place) {
      if (Objects.checkIndex(place, size) == 0 || place == size - 1) {
        return (long) (place == 0 ? bits.nextSetBit(0) : bits.length() - 1);
      }
      int[] known = all;
      if (known == null) {
        known = bits.stream().toArray();
        all = known;
      }
      return (long) known[place];
    }

    @Override
    public int size() {
      return size;
    }
  }
}
