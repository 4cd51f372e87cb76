package dev.allot.workload.judge;

import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import dev.allot.workload.judge.TaskRuns.Attempt;
import dev.allot.workload.report.Violation.Promise;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Checks what a run holds whole, whatever its speed: its peer's devices, and its caps' permits. */
final class PermitCheck {
  private static final String SHARED_DEVICE = "two tasks shared a device";

  /** A limit, with the change in its use at each moment. */
  private record Stock(String what, double limit, TreeMap<Long, Integer> changes) {
    void hold(int amount, Attempt attempt, long endedAt) {
      changes.merge(attempt.startedAt(), amount, Integer::sum);
      changes.merge(endedAt, -amount, Integer::sum);
    }
  }

  private final History history;
  private final Layout layout;
  private final Map<String, Stock> stocks = new TreeMap<>();
  private final Map<String, Group> peers = new HashMap<>();

  PermitCheck(History history, Layout layout) {
    this.history = history;
    this.layout = layout;
    history.liveness().forEach(change -> peers.put(change.address(), change.group()));
  }

  void add(int stream, Attempt attempt, long endedAt) {
    Members.Life life = history.members().life(attempt.peer());
    TaskStream asked = layout.workload.streams().get(stream);
    if (life != null && asked.holdsDevicesBySlot()) {
      stock("peer " + life.id(), SHARED_DEVICE, life.slots())
          .hold(attempt.slots(), attempt, endedAt);
    }
    Group peer = life == null ? null : peers.get(life.address());
    if (peer != null) {
      asked
          .devices()
          .forEach(
              (kind, count) ->
                  stock(
                          kind + " of peer " + attempt.peer(),
                          SHARED_DEVICE,
                          peer.devices().getOrDefault(kind, 0))
                      .hold(count, attempt, endedAt));
    }
    // A removed peer's permits are given out again, and only one clock can order two peers' runs.
    if (life != null && !life.removed() && history.clockUncertaintyMicros() == null) {
      for (int capped : layout.tree.cappedOver(layout.laneOf(stream))) {
        String lane = "lane " + layout.tree.path(capped);
        stock(lane, "a lane held more slots than its cap", layout.tree.cap(capped))
            .hold(attempt.slots(), attempt, endedAt);
      }
    }
  }

  private Stock stock(String name, String what, double limit) {
    return stocks.computeIfAbsent(name, _ -> new Stock(what, limit, new TreeMap<>()));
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
