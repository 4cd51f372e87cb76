package dev.allot.workload.judge;

import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Violation.Promise;
import java.util.Map;
import java.util.TreeMap;

/** Checks what a run holds whole, whatever its speed: its peer's devices, and its caps' permits. */
final class PermitCheck {
  /** A limit, with the change in its use at each moment. */
  private record Stock(String what, double limit, TreeMap<Long, Integer> changes) {}

  private final History history;
  private final Layout layout;
  private final Map<String, Stock> stocks = new TreeMap<>();

  PermitCheck(History history, Layout layout) {
    this.history = history;
    this.layout = layout;
  }

  void add(int stream, Attempt attempt, long endedAt) {
    Members.Life life = history.members().life(attempt.peer());
    if (life != null && layout.workload.streams().get(stream).holdsDevices()) {
      hold("peer " + life.id(), "two tasks shared a device", life.slots(), attempt, endedAt);
    }
    // A removed peer's permits are given out again, and only one clock can order two peers' runs.
    if (life != null && !life.removed() && history.clockUncertaintyMicros() == null) {
      for (int capped : layout.tree.cappedOver(layout.laneOf(stream))) {
        String lane = "lane " + layout.tree.path(capped);
        hold(
            lane, "a lane held more slots than its cap", layout.tree.cap(capped), attempt, endedAt);
      }
    }
  }

  private void hold(String name, String what, double limit, Attempt attempt, long endedAt) {
    Stock stock = stocks.computeIfAbsent(name, _ -> new Stock(what, limit, new TreeMap<>()));
    stock.changes().merge(attempt.startedAt(), attempt.slots(), Integer::sum);
    stock.changes().merge(endedAt, -attempt.slots(), Integer::sum);
  }

  void check(Findings findings) {
    stocks.forEach(
        (name, stock) -> {
          int held = 0;
          for (Map.Entry<Long, Integer> change : stock.changes().entrySet()) {
            held += change.getValue();
            if (held > stock.limit()) {
              String record =
                  "%s has %s, and %s were held at %s"
                      .formatted(name, (int) stock.limit(), held, History.seconds(change.getKey()));
              findings.add(Promise.CAPACITY, stock.what(), () -> record);
              return;
            }
          }
        });
  }
}
