package dev.allot.cli.input;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;

/** Reads a time limit. As for Slurm, a bare number is minutes, and zero is no limit. */
public final class TimeLimits implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (Set.of("unlimited", "infinite").contains(text.toLowerCase(Locale.ROOT))) {
      return Duration.ZERO;
    }
    return DurationOption.parse(text.matches("\\d{1,9}") ? text + "m" : text);
  }
}
