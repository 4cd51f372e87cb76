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
  private final Map<Machine, Work> counted = new HashMap<>();
  private Work latest = Work.NONE;
  private long largestBytes;

  /** What was read and written. */
  public record Work(long rows, long bytes) {
    private static final Work NONE = new Work(0, 0);
  }

  public StepMeter(World world) {
    world.machines().forEach(machine -> counted.put(machine, totalOf(machine)));
    world.watch(this);
  }

  /** For an observer that is told of the step after this one. */
  public Work latest() {
    return latest;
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
    Work total = totalOf(machine);
    Work before = requireNonNullElse(counted.put(machine, total), Work.NONE);
    latest = new Work(total.rows - before.rows, total.bytes - before.bytes);
    largestBytes = Math.max(largestBytes, latest.bytes);
  }

  private static Work totalOf(Machine machine) {
    return new Work(machine.disk().rowsTouched, machine.disk().bytesTouched);
  }
}
