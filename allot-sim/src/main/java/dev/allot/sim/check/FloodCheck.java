package dev.allot.sim.check;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;

/**
 * Simulated processors are infinitely fast, so messages that breed would otherwise go unnoticed.
 */
public final class FloodCheck implements Observer {
  /** About what one core could handle, and far more than a trial's few tasks call for. */
  private static final int MOST_MESSAGES_PER_S = 200_000;

  private final World world;
  private long second;
  private int messages;

  public FloodCheck(World world) {
    this.world = world;
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (world.nowMs() / 1000 != second) {
      second = world.nowMs() / 1000;
      messages = 0;
    }
    if (++messages > MOST_MESSAGES_PER_S) {
      throw Promise.PROGRESS.broken("a flood of messages, the last of them %s", envelope.body());
    }
  }
}
