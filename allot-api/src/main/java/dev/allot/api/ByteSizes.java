package dev.allot.api;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sizes as people write them. Units are powers of 1,024. */
public final class ByteSizes {
  private static final String UNITS = "KMGT";
  private static final Pattern SIZE = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,6})?) ?([KMGT])I?B?");

  private ByteSizes() {}

  /**
   * The bytes of a size such as 1.5G, or null. A bare number is none, as tools differ on its unit.
   */
  public static @Nullable Long parse(String text) {
    Matcher size = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      return null;
    }
    int shift = 10 * (1 + UNITS.indexOf(size.group(2)));
    return (long) Math.ceil(Math.scalb(Double.parseDouble(size.group(1)), shift));
  }

  public static String format(long bytes) {
    int power = Math.min(UNITS.length(), (63 - Long.numberOfLeadingZeros(bytes)) / 10);
    return power == 0
        ? bytes + " bytes"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            Math.scalb((double) bytes, -10 * power),
            UNITS.charAt(power - 1));
  }
}
