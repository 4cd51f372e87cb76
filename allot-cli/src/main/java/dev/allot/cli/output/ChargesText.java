package dev.allot.cli.output;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Charges;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What tasks were charged, a row for each lane, or for each of its jobs or submitters. */
public final class ChargesText {
  private static final double HOUR_MS = 3_600_000;

  private ChargesText() {}

  public static void printTable(Charges charges, Charges.By by, PrintWriter out) {
    out.println(
        "Tasks that finished from "
            + dayOf(charges.fromMs())
            + " through "
            + lastDay(charges)
            + ", UTC:");
    var table =
        new Table(
            cells(by, "LANE", by.name(), ">TASKS", ">SLOT-HOURS", ">CPU-HOURS")
                .toArray(String[]::new));
    String unnamed = by == Charges.By.JOB ? "(other)" : "(unknown)";
    for (Charges.Row row : charges.rows()) {
      String name = nameOf(row).isEmpty() ? unnamed : nameOf(row);
      table.add(
          cells(
                  by,
                  row.lane(),
                  name,
                  Text.count(row.tasks()),
                  hours(row.chargedMs()),
                  hours(row.cpuMs()))
              .toArray());
    }
    table.print(out);
  }

  public static void printCsv(Charges charges, Charges.By by, PrintWriter out) {
    out.println(
        String.join(",", cells(by, "lane", Text.word(by), "from,through,tasks,charged_ms,cpu_ms")));
    // Whole rows may be missing too, which no mark in the others could say.
    if (!charges.unreachableShards().isEmpty()) {
      return;
    }
    String days = dayOf(charges.fromMs()) + "," + lastDay(charges);
    for (Charges.Row row : charges.rows()) {
      String figures = row.tasks() + "," + row.chargedMs() + "," + row.cpuMs();
      out.println(String.join(",", cells(by, row.lane(), quoted(nameOf(row)), days, figures)));
    }
  }

  /** The name has a column only where rows are by more than the lane. */
  private static List<String> cells(Charges.By by, String lane, String name, String... rest) {
    return Stream.concat(
            by == Charges.By.LANE ? Stream.of(lane) : Stream.of(lane, name), Stream.of(rest))
        .toList();
  }

  private static String nameOf(Charges.Row row) {
    return requireNonNullElse(row.job(), requireNonNullElse(row.submitter(), ""));
  }

  /** A spreadsheet would run a name that starts as a formula does. */
  private static String quoted(String name) {
    String text = Text.printable(name).replace("\"", "\"\"");
    return "\"" + (text.matches("\\s*[-=+@].*") ? "'" : "") + text + "\"";
  }

  private static String hours(long ms) {
    return String.format(Locale.ROOT, "%,.3f", (double) ms / HOUR_MS);
  }

  private static LocalDate lastDay(Charges charges) {
    return dayOf(charges.toMs() - 1);
  }

  private static LocalDate dayOf(long epochMs) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(epochMs), ZoneOffset.UTC);
  }
}
