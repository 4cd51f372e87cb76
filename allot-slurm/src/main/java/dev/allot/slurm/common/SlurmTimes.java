package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lengths of time and dates, as Slurm reads and writes them. */
public final class SlurmTimes {
  private static final Pattern LIMIT =
      Pattern.compile("(?:(\\d{1,5})-)?(\\d{1,8})(?::(\\d{1,8}))?(?::(\\d{1,8}))?");
  private static final Pattern RELATIVE =
      Pattern.compile("now(?:([+-]\\d{1,9})(second|minute|hour|day|week)?s?)?");
  private static final Pattern CLOCK =
      Pattern.compile("(?:^|[t -])(\\d{1,2}):(\\d\\d)(?::(\\d\\d))? ?(am|pm)?$");
  private static final Pattern AMERICAN_DATE =
      Pattern.compile("(\\d\\d)[/.]?(\\d\\d)(?:[/.]?(\\d\\d))?");
  private static final Map<String, String> NAMED_HOURS =
      Map.of(
          "midnight",
          "0:00",
          "elevenses",
          "11:00",
          "noon",
          "12:00",
          "fika",
          "15:00",
          "teatime",
          "16:00");
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT);

  private SlurmTimes() {}

  /** Zero is no limit. Seconds are rounded up to minutes, as by Slurm. */
  public static long limitMinutes(String text) {
    if (text.matches("(?i)-1|unlimited|infinite")) {
      return 0;
    }
    Matcher parts = LIMIT.matcher(text);
    if (!parts.matches()) {
      throw SlurmError.invalid("time", text);
    }
    boolean fromHours = parts.group(1) != null || parts.group(4) != null;
    long leading = 60L * number(parts, 2) + number(parts, 3);
    return Math.ceilDiv(
        86_400L * number(parts, 1) + (fromHours ? 60 * leading + number(parts, 4) : leading), 60);
  }

  /** With {@code ahead}, a time of day that has passed means tomorrow's. */
  public static long momentMs(String typed, ZonedDateTime now, boolean ahead) {
    String text = typed.toLowerCase(Locale.ROOT);
    Matcher relative = RELATIVE.matcher(text);
    if (relative.matches()) {
      String unit = requireNonNullElse(relative.group(2), "second").toUpperCase(Locale.ROOT) + "S";
      return now.plus(number(relative, 1), ChronoUnit.valueOf(unit)).toInstant().toEpochMilli();
    }
    try {
      Matcher clock = CLOCK.matcher(NAMED_HOURS.getOrDefault(text, text));
      LocalTime time = clock.find() ? timeOf(clock) : LocalTime.MIDNIGHT;
      String day = clock.replaceFirst("");
      ZonedDateTime moment = dayOf(day, now.toLocalDate()).atTime(time).atZone(now.getZone());
      return moment
          .plusDays(ahead && day.isEmpty() && moment.isBefore(now) ? 1 : 0)
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException _) {
      throw new SlurmError(
          "Invalid time specification: '" + typed + "'", ahead ? SlurmError.BAD_OPTION : 1);
    }
  }

  private static LocalTime timeOf(Matcher clock) {
    String half = clock.group(4);
    int hour =
        half == null ? number(clock, 1) : number(clock, 1) % 12 + (half.equals("pm") ? 12 : 0);
    return LocalTime.of(hour, number(clock, 2), number(clock, 3));
  }

  private static LocalDate dayOf(String text, LocalDate today) {
    Matcher date = AMERICAN_DATE.matcher(text);
    if (date.matches()) {
      return LocalDate.of(
          date.group(3) == null ? today.getYear() : 2000 + number(date, 3),
          number(date, 1),
          number(date, 2));
    }
    return switch (text) {
      case "", "today" -> today;
      case "tomorrow" -> today.plusDays(1);
      default -> LocalDate.parse(text);
    };
  }

  private static int number(Matcher parts, int group) {
    return Integer.parseInt(requireNonNullElse(parts.group(group), "0"));
  }

  public static ZonedDateTime now() {
    return ZonedDateTime.now(ZoneId.systemDefault());
  }

  public static String date(@Nullable Long atMs, String otherwise) {
    return atMs == null
        ? otherwise
        : DATE.format(Instant.ofEpochMilli(atMs).atZone(ZoneId.systemDefault()));
  }

  /** The line above a long listing. */
  public static String heading() {
    return DateTimeFormatter.ofPattern("EEE MMM dd HH:mm:ss uuuu", Locale.US).format(now());
  }

  /** As {@code 00:05:00} or {@code 1-00:05:00}. */
  public static String full(long seconds) {
    long days = seconds / 86_400;
    return (days > 0 ? days + "-" : "")
        + DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofSecondOfDay(seconds % 86_400));
  }

  /** As {@code 5:00}. */
  public static String brief(long seconds) {
    String text = full(seconds).substring(seconds < 3_600 ? 3 : 0);
    return text.substring(text.startsWith("0") ? 1 : 0);
  }
}
