package dev.allot.exec.run;

import dev.allot.env.Runner;
import dev.allot.exec.cell.Cell;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Ended runs with a process that outlasts SIGKILL, as one does that waits for a file server. */
public final class StuckRuns {
  private final Map<Cell, Runner.Stuck> byCell = new ConcurrentHashMap<>();

  /** For a cell that was destroyed. */
  void note(Cell cell, Runner.Launch launch, long memoryMb) {
    if (cell.lingers()) {
      byCell.put(cell, new Runner.Stuck(launch.taskId(), launch.devices(), memoryMb));
    }
  }

  public void review() {
    byCell.keySet().removeIf(cell -> !cell.lingers());
  }

  public List<Runner.Stuck> all() {
    return byCell.isEmpty() ? List.of() : List.copyOf(byCell.values());
  }
}
