package dev.allot.sim.swarm;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;

/** Folds every message into one number, by which two runs are compared. */
final class Fingerprint implements Observer {
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final World world;
  private long value;

  Fingerprint(World world) {
    this.world = world;
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    fold(world.nowMicros());
    fold(envelope.from().bits());
    fold(envelope.to().bits());
    fold(envelope.body().getClass().getSimpleName().hashCode());
  }

  private void fold(long part) {
    value = Long.rotateLeft((value ^ part) * ODD_MULTIPLIER, 31);
  }

  long value() {
    return value;
  }
}
