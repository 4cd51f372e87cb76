package dev.allot.sim.check;

import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.StepMeter;
import dev.allot.testkit.World;

/** Simulated steps take no time, so one that would stall a real peer would go unnoticed. */
public final class StepSizeCheck implements Observer {
  /** That one step reads from its store and writes to it. Bytes would only measure its tasks. */
  private static final long MOST_ROWS = 20_000;

  private final StepMeter meter;

  public StepSizeCheck(World world) {
    meter = new StepMeter(world);
  }

  @Override
  public void bulkStepEnded(Machine machine) {
    turnEnded(machine);
  }

  @Override
  public void turnEnded(Machine machine) {
    if (meter.mostRows() > MOST_ROWS) {
      throw Promise.PROGRESS.broken(
          "a step on %s has read and written %s rows", machine, meter.mostRows());
    }
  }
}
