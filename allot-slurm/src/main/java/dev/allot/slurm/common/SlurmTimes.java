package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.MonthDay;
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

  /** The letters that Java's formats share with strftime. */
  private static final String STRFTIME = "aAbBdDFHIjmMRsSTyYzZ";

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

  /** With {@code ahead}, a time of day or a day of the year that has passed means the next. */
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
      ZonedDateTime moment =
          dayOf(day, now.toLocalDate(), ahead).atTime(time).atZone(now.getZone());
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

  private static LocalDate dayOf(String text, LocalDate today, boolean ahead) {
    Matcher date = AMERICAN_DATE.matcher(text);
    if (date.matches()) {
      int month = number(date, 1);
      int day = number(date, 2);
      boolean nextYear = ahead && MonthDay.of(month, day).isBefore(MonthDay.from(today));
      int nearest = today.getYear() + (nextYear ? 1 : 0);
      return LocalDate.of(date.group(3) == null ? nearest : 2000 + number(date, 3), month, day);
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

  /** In the caller's SLURM_TIME_FORMAT. The "relative" one, which is for the eye, is not kept. */
  public static String date(SlurmCaller caller, @Nullable Long atMs, String otherwise) {
    if (atMs == null) {
      return otherwise;
    }
    ZonedDateTime moment = Instant.ofEpochMilli(atMs).atZone(ZoneId.systemDefault());
    String format = caller.variable("SLURM_TIME_FORMAT").orElse("standard");
    if (format.equals("standard") || format.equals("relative")) {
      return DATE.format(moment);
    }
    if (!format.matches("([^%]|%[" + STRFTIME + "])*+")) {
      throw SlurmError.unsupported(
          "SLURM_TIME_FORMAT=" + format, "use only the letters " + STRFTIME);
    }
    return String.format(Locale.US, format.replace("%", "%1$t"), moment);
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
