package dev.allot.api;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lengths of time as options and query parameters give them: {@code 200ms}, {@code 1h30m}. */
public final class Times {
  private static final String PART_SYNTAX = "(\\d{1,19}(?:\\.\\d{1,9})?)(ms|s|m|h|d)";
  private static final Pattern PART = Pattern.compile(PART_SYNTAX);
  private static final Pattern WHOLE = Pattern.compile("(?:" + PART_SYNTAX + "){1,5}");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final Map<String, Long> UNIT_MS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  /** Far beyond any real time, and safe to add to another. */
  private static final BigDecimal MAX_MS = BigDecimal.valueOf(Long.MAX_VALUE / 4);

  private Times() {}

  /** The text that {@link #parse} reads as exactly this many milliseconds. */
  public static String format(long ms) {
    StringBuilder text = new StringBuilder();
    long left = ms;
    for (String unit : UNITS) {
      long unitMs = requireNonNull(UNIT_MS.get(unit));
      if (left >= unitMs) {
        text.append(left / unitMs).append(unit);
        left %= unitMs;
      }
    }
    return text.isEmpty() ? "0" : text.toString();
  }

  /** For people: in milliseconds under a second, in seconds under an hour, and then in minutes. */
  public static String roughly(long ms) {
    long unitMs = ms < 1_000 ? 1 : ms < 3_600_000 ? 1_000 : 60_000;
    return format((Math.max(0, ms) + unitMs / 2) / unitMs * unitMs);
  }

  /** Rounds up to a millisecond. Null if the text is not a time. */
  public static @Nullable Duration parse(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    if (!WHOLE.matcher(text).matches()) {
      return null;
    }
    BigDecimal ms = BigDecimal.ZERO;
    for (Matcher part = PART.matcher(text); part.find(); ) {
      long unitMs = requireNonNull(UNIT_MS.get(part.group(2)));
      ms = ms.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unitMs)));
    }
    return ms.compareTo(MAX_MS) > 0
        ? null
        : Duration.ofMillis(ms.setScale(0, RoundingMode.UP).longValue());
  }
}
