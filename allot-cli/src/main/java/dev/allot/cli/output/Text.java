package dev.allot.cli.output;

import com.google.common.base.CharMatcher;
import dev.allot.api.Decimals;
import dev.allot.api.Outage;
import dev.allot.api.PoolStatus;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Values as people read them. */
public final class Text {
  static final String UNKNOWN = "unknown";

  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069]");

  private static final CharMatcher PLAIN = CharMatcher.inRange(' ', '~');

  private Text() {}

  /** Spells out control characters, so that a user's text cannot steer another's terminal. */
  public static String printable(String text) {
    // A listing has millions of cells, and nearly all are plain.
    if (PLAIN.matchesAllOf(text)) {
      return text;
    }
    return CONTROL
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }

  /** As {@link #printable}, but keeps lines and tabs. */
  public static String printableLines(String text) {
    return text.lines()
        .map(
            line ->
                Arrays.stream(line.split("\t", -1))
                    .map(Text::printable)
                    .collect(Collectors.joining("\t")))
        .collect(Collectors.joining("\n"));
  }

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String count(long count, String noun) {
    return count(count) + " " + noun + (count == 1 ? "" : "s");
  }

  /** Null is a figure that could not be reached. */
  public static <T> String orUnknown(@Nullable T figure, Function<T, String> format) {
    return figure == null ? UNKNOWN : format.apply(figure);
  }

  public static String decimal(double value) {
    return Decimals.format(value);
  }

  public static String weight(double weight) {
    return BigDecimal.valueOf(weight).stripTrailingZeros().toPlainString();
  }

  /** Keeps a tiny share from reading as none. */
  public static String percent(double fraction) {
    boolean tiny = fraction > 0 && fraction < 0.001;
    return String.format(Locale.ROOT, tiny ? "%.2g%%" : "%.1f%%", 100 * fraction);
  }

  public static String seconds(long ms) {
    return String.format(Locale.ROOT, "%,.3f", ms / 1000.0);
  }

  public static String time(long epochMs) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS xxx", Locale.ROOT)
        .format(Instant.ofEpochMilli(epochMs).atZone(ZoneId.systemDefault()));
  }

  public static String leftOut(List<Integer> unreachableShards) {
    return "Some figures are missing, as " + Outage.ofShards(unreachableShards) + ".";
  }

  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static String trouble(PoolStatus.Trouble trouble) {
    return printable(trouble.host() + " (peer " + trouble.peer() + ") " + trouble.what());
  }
}
