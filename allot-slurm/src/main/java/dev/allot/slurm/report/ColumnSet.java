package dev.allot.slurm.report;

import static java.util.Objects.requireNonNullElse;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The columns that a command can show, and the ways in which users choose and size them. */
final class ColumnSet<T> {
  private static final Pattern PERCENT =
      Pattern.compile("(?s)%(\\.?)-?(\\d{0,4})([a-zA-Z])|%%|.[^%]*");
  private static final Pattern COLON = Pattern.compile("([^:]+)(?::(\\.?)(\\d{0,4})(.*))?");
  private static final Pattern ACCOUNTING = Pattern.compile("(\\w+)(?:%(-?\\d{1,4})?)?");
  private static final int COLON_WIDTH = 20;

  /**
   * A positive width aligns to the right, a negative one to the left, and 0 takes any text whole.
   */
  record Column<T>(String title, int width, Function<T, String> value) {
    static <T> Column<T> literal(String text) {
      return new Column<>(text, 0, _ -> text);
    }

    Column<T> sized(int other) {
      return new Column<>(title, other, value);
    }
  }

  private final Map<String, Column<T>> byName = new LinkedHashMap<>();

  /** {@code names} has the letter and the names that choose it, with spaces between. */
  ColumnSet<T> add(String names, String title, Function<T, Object> value) {
    for (String name : names.split(" ", -1)) {
      byName.put(name, column(title, 0, value));
    }
    return this;
  }

  /** For a column that is chosen by its title. */
  ColumnSet<T> add(String title, int width, Function<T, Object> value) {
    byName.put(title.toLowerCase(Locale.ROOT), column(title, width, value));
    return this;
  }

  private Column<T> column(String title, int width, Function<T, Object> value) {
    return new Column<>(title, width, row -> SlurmCaller.printable(value.apply(row).toString()));
  }

  Stream<String> titles() {
    return byName.values().stream().map(Column::title);
  }

  /** Goes by {@code --Format} or {@code --format}, as squeue and sinfo do. */
  List<Column<T>> chosen(SlurmOptions options, String byDefault) {
    SlurmOptions.Setting format =
        options.lastOf("format", "Format").orElse(new SlurmOptions.Setting("format", byDefault));
    return format.name().equals("format") ? byLetters(format.value()) : byNames(format.value());
  }

  /** Reads {@code %.18i %j}. */
  private List<Column<T>> byLetters(String format) {
    return PERCENT
        .matcher(format)
        .results()
        .map(
            part ->
                part.group(3) == null
                    ? Column.<T>literal(part.group().replace("%%", "%"))
                    : named(part.group(3)).sized(width(part.group(1), part.group(2))))
        .toList();
  }

  /** Reads {@code jobid:.18|,name}. */
  private List<Column<T>> byNames(String format) {
    List<Column<T>> columns = new ArrayList<>();
    for (String entry : format.split(",", -1)) {
      Matcher parts = COLON.matcher(entry);
      if (parts.matches()) {
        int width = parts.group(2) == null ? -COLON_WIDTH : width(parts.group(2), parts.group(3));
        columns.add(named(parts.group(1).strip().toLowerCase(Locale.ROOT)).sized(width));
        columns.add(Column.literal(requireNonNullElse(parts.group(4), "")));
      }
    }
    return columns;
  }

  private static int width(String dot, String digits) {
    return Integer.parseInt("0" + digits) * (dot.isEmpty() ? -1 : 1);
  }

  /** Reads entries such as {@code State%20}, where the start of a title will do. */
  List<Column<T>> byTitles(List<String> entries) {
    List<Column<T>> columns = new ArrayList<>();
    for (String entry : entries) {
      Matcher parts = ACCOUNTING.matcher(entry);
      if (!parts.matches()) {
        throw invalid(entry);
      }
      String start = parts.group(1).toLowerCase(Locale.ROOT);
      Column<T> column =
          named(
              byName.containsKey(start)
                  ? start
                  : byName.keySet().stream()
                      .filter(name -> name.startsWith(start))
                      .findFirst()
                      .orElse(parts.group(1)));
      columns.add(parts.group(2) == null ? column : column.sized(Integer.parseInt(parts.group(2))));
    }
    return columns;
  }

  private Column<T> named(String name) {
    return Optional.ofNullable(byName.get(name)).orElseThrow(() -> invalid(name));
  }

  private static SlurmError invalid(String field) {
    return new SlurmError("Invalid field requested: \"" + field + "\"");
  }
}
