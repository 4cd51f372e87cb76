package dev.allot.cli.output;

import dev.allot.api.Usage;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Due against received slot-time, a row for each lane and step. */
public final class UsageText {
  private record Row(
      String lane,
      Instant from,
      Instant to,
      long dueMs,
      long receivedMs,
      boolean partial,
      long evictedMs) {}

  private UsageText() {}

  public static void printTable(Usage usage, PrintWriter out) {
    List<Row> rows = rows(usage);
    boolean evicted = rows.stream().anyMatch(row -> row.evictedMs() > 0);
    var table =
        new Table(
            "LANE",
            "FROM",
            ">DUE (SLOT-S)",
            ">RECEIVED (SLOT-S)",
            ">OF DUE",
            evicted ? ">EVICTED (SLOT-S)" : "");
    for (Row row : rows) {
      Instant from = row.from().truncatedTo(ChronoUnit.SECONDS);
      if (row.partial()) {
        table.add(
            row.lane(),
            from,
            Text.UNKNOWN,
            Text.UNKNOWN,
            Text.UNKNOWN,
            evicted ? Text.UNKNOWN : "");
        continue;
      }
      table.add(
          row.lane(),
          from,
          Text.decimal(row.dueMs() / 1000.0),
          Text.decimal(row.receivedMs() / 1000.0),
          row.dueMs() == 0 ? "-" : Text.percent((double) row.receivedMs() / row.dueMs()),
          evicted ? Text.decimal(row.evictedMs() / 1000.0) : "");
    }
    table.print(out);
  }

  /**
   * An unknown figure is an empty cell. No cell needs quoting: a lane's name holds no comma or
   * quote, and cannot start a formula.
   */
  public static void printCsv(Usage usage, PrintWriter out) {
    out.println("lane,from,to,due_ms,received_ms");
    for (Row row : rows(usage)) {
      out.println(
          row.lane()
              + ","
              + row.from()
              + ","
              + row.to()
              + ","
              + (row.partial() ? "," : row.dueMs() + "," + row.receivedMs()));
    }
  }

  private static List<Row> rows(Usage usage) {
    var rows = new ArrayList<Row>();
    for (Usage.Lane lane : usage.lanes()) {
      for (int step = 0; step < lane.dueMs().size(); step++) {
        Instant from = Instant.ofEpochMilli(usage.fromMs() + step * usage.stepMs());
        rows.add(
            new Row(
                lane.lane(),
                from,
                from.plusMillis(usage.stepMs()),
                lane.dueMs().get(step),
                lane.receivedMs().get(step),
                lane.partial(),
                lane.evictedMs().get(step)));
      }
    }
    return rows;
  }
}
