package dev.allot.slurm.report;

import static java.util.stream.Collectors.joining;

import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmTimes;
import java.io.PrintStream;
import java.util.List;

/** Prints rows in Slurm's two styles. */
final class SlurmTables {
  /** Tools hand these to other commands, and ask for widths that suit Slurm's shorter ones. */
  private static final List<String> NEVER_CUT = List.of("Account", "DefaultAccount", "JobIDRaw");

  private SlurmTables() {}

  /** That of squeue and sinfo, whose formats hold their own separators. */
  static <T> void printPlain(
      List<ColumnSet.Column<T>> columns, List<T> rows, SlurmOptions options, PrintStream out) {
    if (!options.has("noheader")) {
      if (options.has("long")) {
        out.println(SlurmTimes.heading());
      }
      out.println(
          columns.stream()
              .map(column -> fit(column.title(), column.width(), ""))
              .collect(joining()));
    }
    for (T row : rows) {
      out.println(
          columns.stream()
              .map(column -> fit(column.value().apply(row), column.width(), ""))
              .collect(joining()));
    }
  }

  /** That of sacct and sacctmgr. */
  static <T> void printRuled(
      List<ColumnSet.Column<T>> asked, List<T> rows, SlurmOptions options, PrintStream out) {
    List<ColumnSet.Column<T>> columns =
        asked.stream().map(column -> widened(column, rows)).toList();
    boolean parsable = options.lastOf("parsable", "parsable2").isPresent();
    String between = parsable ? options.value("delimiter").orElse("|") : " ";
    String end = options.has("parsable2") ? "" : between;
    if (!options.has("noheader")) {
      out.println(
          columns.stream()
              .map(column -> fit(column.title(), parsable ? 0 : column.width(), ""))
              .collect(joining(between, "", end)));
      if (!parsable) {
        out.println(
            columns.stream()
                .map(column -> "-".repeat(Math.abs(column.width())))
                .collect(joining(between, "", end)));
      }
    }
    for (T row : rows) {
      out.println(
          columns.stream()
              .map(column -> fit(column.value().apply(row), parsable ? 0 : column.width(), "+"))
              .collect(joining(between, "", end)));
    }
  }

  private static <T> ColumnSet.Column<T> widened(ColumnSet.Column<T> column, List<T> rows) {
    if (!NEVER_CUT.contains(column.title())) {
      return column;
    }
    int widest =
        rows.stream()
            .map(column.value())
            .mapToInt(String::length)
            .reduce(Math.abs(column.width()), Math::max);
    return column.sized(widest * Integer.signum(column.width()));
  }

  private static String fit(String text, int width, String cutMark) {
    int spare = Math.abs(width) - text.length();
    if (width == 0) {
      return text;
    } else if (spare < 0) {
      return text.substring(0, Math.abs(width) - cutMark.length()) + cutMark;
    }
    return width > 0 ? " ".repeat(spare) + text : text + " ".repeat(spare);
  }
}
