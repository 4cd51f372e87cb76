package dev.allot.sim.check;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardFact;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.StepMeter;
import dev.allot.testkit.World;
import java.util.HashSet;
import java.util.Set;

/** Simulated steps take no time, so one that would stall a real peer would go unnoticed. */
public final class StepSizeCheck implements Observer {
  // That one step reads from its store and writes to it.
  private static final long MOST_ROWS = 20_000;
  private static final long MOST_BYTES = 8 << 20;

  private final StepMeter meter;

  /** Their step holds all that a replica had missed, which `Repair.ATOMIC_BYTES` bounds. */
  private final Set<Machine> patched = new HashSet<>();

  public StepSizeCheck(World world) {
    meter = new StepMeter(world);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFact.Patched) {
      patched.add(machine);
    }
  }

  @Override
  public void bulkStepEnded(Machine machine) {
    turnEnded(machine);
  }

  @Override
  public void turnEnded(Machine machine) {
    StepMeter.Work step = meter.latest();
    boolean atomic = patched.remove(machine);
    if (step.rows() > MOST_ROWS || (step.bytes() > MOST_BYTES && !atomic)) {
      throw Promise.PROGRESS.broken(
          "a step on %s has read and written %s rows of %s bytes",
          machine, step.rows(), step.bytes());
    }
  }
}
