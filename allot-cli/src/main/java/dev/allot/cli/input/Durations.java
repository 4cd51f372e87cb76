package dev.allot.cli.input;

import dev.allot.api.Times;
import java.time.Duration;
import picocli.CommandLine.TypeConversionException;

/** Reads the options that take a length of time. */
public final class Durations {
  private Durations() {}

  public static Duration parse(String text) {
    Duration time = Times.parse(text);
    if (time == null) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 200ms, 30s, 10m, 1h30m or 2d");
    }
    return time;
  }
}
