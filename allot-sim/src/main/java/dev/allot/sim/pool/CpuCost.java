package dev.allot.sim.pool;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.shard.ShardFacts;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;

/**
 * Keeps peers busy for their group's CPU time a task: half where it starts, and half where its
 * result is recorded. A busy peer's messages and timers wait.
 */
public record CpuCost(SimulatedPool pool) implements Observer {
  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    chargeHalf(machine, 1);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Committed batch) {
      chargeHalf(machine, batch.results().size());
    }
  }

  private void chargeHalf(Machine machine, int tasks) {
    double ms = tasks * pool.host(machine.index()).group().cpuMsPerTask() / 2;
    machine.occupyMicros(Math.round(ms * 1000));
  }
}
