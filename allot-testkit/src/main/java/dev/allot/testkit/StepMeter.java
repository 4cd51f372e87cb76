package dev.allot.testkit;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the largest step of any process, by the rows and bytes that it reads from its store and
 * writes to it. A step is a turn, or one step of bulk work. It charges no time, so it changes no
 * run.
 */
public final class StepMeter implements Observer {
  private final Map<Machine, Long> counted = new HashMap<>();
  private final Map<Machine, Long> countedRows = new HashMap<>();
  private long largestBytes;
  private long mostRows;

  public StepMeter(World world) {
    world.machines().forEach(machine -> counted.put(machine, machine.disk().bytesTouched));
    world.machines().forEach(machine -> countedRows.put(machine, machine.disk().rowsTouched));
    world.watch(this);
  }

  public long mostRows() {
    return mostRows;
  }

  public long largestBytes() {
    return largestBytes;
  }

  @Override
  public void bulkStepEnded(Machine machine) {
    turnEnded(machine);
  }

  @Override
  public void turnEnded(Machine machine) {
    long bytes = machine.disk().bytesTouched;
    largestBytes = Math.max(largestBytes, bytes - counted.getOrDefault(machine, 0L));
    counted.put(machine, bytes);
    long rows = machine.disk().rowsTouched;
    mostRows = Math.max(mostRows, rows - requireNonNullElse(countedRows.put(machine, rows), 0L));
  }
}
