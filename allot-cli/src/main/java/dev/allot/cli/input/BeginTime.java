package dev.allot.cli.input;

import dev.allot.api.Times;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --begin}, as milliseconds since 1970. */
public final class BeginTime implements ITypeConverter<Long> {

  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d\\d(:\\d\\d)?");
  private static final DateTimeFormatter HOURS = DateTimeFormatter.ofPattern("H:mm[:ss]");

  @Override
  public Long convert(String text) {
    return parse(text, ZonedDateTime.now(ZoneId.systemDefault())).toEpochMilli();
  }

  static Instant parse(String typed, ZonedDateTime now) {
    String text = typed.strip();
    Duration delay =
        text.equals("now") ? Duration.ZERO : Times.parse(text.replaceFirst("^(now)?\\+", ""));
    try {
      if (delay != null) {
        return now.toInstant().plus(delay);
      }
      if (TIME_OF_DAY.matcher(text).matches()) {
        LocalTime time = LocalTime.parse(text, HOURS);
        LocalDate day = now.toLocalDate().plusDays(time.isBefore(now.toLocalTime()) ? 1 : 0);
        return day.atTime(time).atZone(now.getZone()).toInstant();
      }
      String dated = text.contains(":") ? text.replaceFirst(" ", "T") : text + "T00:00";
      TemporalAccessor time =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(dated, Instant::from, LocalDateTime::from);
      return time instanceof LocalDateTime local
          ? local.atZone(now.getZone()).toInstant()
          : Instant.from(time);
    } catch (DateTimeException _) {
      throw new TypeConversionException(
          "'" + typed + "' is not a time such as now+90m, 22:30, 2027-01-31 or 2027-01-31T22:30Z");
    }
  }
}
