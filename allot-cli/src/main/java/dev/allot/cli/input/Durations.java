package dev.allot.cli.input;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Durations as typed on a command line: {@code 200ms}, {@code 1.5s}, {@code 1h30m}. */
public final class Durations {
  private static final String PART = "(\\d{1,9}(?:\\.\\d{1,9})?)(ms|s|m|h|d)";
  private static final Map<String, Long> UNIT_MS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Durations() {}

  public static Duration parse(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    if (!text.matches("(?:" + PART + "){1,5}")) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 200ms, 30s, 10m, 1h30m or 2d");
    }
    BigDecimal ms = BigDecimal.ZERO;
    for (Matcher part = Pattern.compile(PART).matcher(text); part.find(); ) {
      long unitMs = requireNonNull(UNIT_MS.get(part.group(2)));
      ms = ms.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unitMs)));
    }
    return Duration.ofMillis(ms.setScale(0, RoundingMode.UP).longValueExact());
  }
}
