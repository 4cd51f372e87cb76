package dev.allot.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Aligned columns. A heading that starts with {@code >} aligns its column to the right. */
public final class Table {
  private static final int GAP = 2;

  private final List<Boolean> rightAligned;
  private final int[] widths;
  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    widths = new int[headings.length];
    rightAligned = Arrays.stream(headings).map(heading -> heading.startsWith(">")).toList();
    if (!String.join("", headings).isEmpty()) {
      rows.add(Arrays.stream(headings).map(heading -> heading.replace(">", "")).toList());
    }
  }

  /** A table of names and values, with no headings. */
  public static Table ofFields() {
    return new Table("", "");
  }

  /** A null cell is left blank. */
  public void add(@Nullable Object... cells) {
    var row = new String[cells.length];
    Arrays.setAll(row, column -> Text.printable(Objects.toString(cells[column], "")));
    rows.add(Arrays.asList(row));
  }

  public void addUnlessNull(String name, @Nullable Object value) {
    if (value != null) {
      add(name, value);
    }
  }

  /** Prints the rows that were added since the last time. No column grows narrower. */
  public void print(PrintWriter out) {
    Arrays.setAll(widths, column -> Math.max(widths[column], widthOf(column)));
    var line = new StringBuilder();
    for (List<String> row : rows) {
      line.setLength(0);
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        int padding = widths[column] - cell.length();
        int before = rightAligned.get(column) ? padding : 0;
        line.repeat(' ', before).append(cell).repeat(' ', padding - before + GAP);
      }
      out.println(line.toString().stripTrailing());
    }
    rows.clear();
  }

  private int widthOf(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0);
  }
}
