package dev.allot.sim.check;

import dev.allot.peer.GateRefusals;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;

/** No worker here is stolen, so a refusal means that WorkerGate or WorkerOutlet lacks a rule. */
public final class GateCheck implements Observer {
  @Override
  public void log(Machine machine, String event) {
    Promise.PROGRESS.require(!event.startsWith(GateRefusals.LOGGED), "%s %s", machine, event);
  }
}
