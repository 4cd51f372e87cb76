package dev.allot.cli.input;

import dev.allot.api.Times;
import java.time.Duration;
import picocli.CommandLine.TypeConversionException;

/** Reads the options that take a length of time. */
public final class DurationOption {
  private DurationOption() {}

  public static Duration parse(String text) {
    Duration time = Times.parse(withUnits(text));
    if (time == null) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 200ms, 30s, 10m, 1h30m, 2d or 1-02:30:00");
    }
    return time;
  }

  /** Slurm's MM:SS, HH:MM:SS, D-HH, D-HH:MM and D-HH:MM:SS. Other text stays as it is. */
  private static String withUnits(String text) {
    return text.replaceFirst("^(\\d+):(\\d+)$", "$1m$2s")
        .replaceFirst("^(\\d+):(\\d+):(\\d+)$", "$1h$2m$3s")
        .replaceFirst("^(\\d+)-(\\d+)$", "$1d$2h")
        .replaceFirst("^(\\d+)-(\\d+):(\\d+)$", "$1d$2h$3m")
        .replaceFirst("^(\\d+)-(\\d+):(\\d+):(\\d+)$", "$1d$2h$3m$4s");
  }
}
