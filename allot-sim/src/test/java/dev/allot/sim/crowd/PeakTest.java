package dev.allot.sim.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PeakTest implements Observer {
  private int pushes;

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    var body =
        envelope.body() instanceof RoutingMessage.Relay relay ? relay.body() : envelope.body();
    pushes += body instanceof WorkerMessage.Notice ? 1 : 0;
  }

  /**
   * Each hop of a push is counted. If credit that all lanes have counts, there are eight a slot.
   */
  @Test
  @Tag("sweep")
  void aCrashDoesNotSetEveryLanePushingAtFullPeers() {
    Peak peak = new Peak(1, 400);
    peak.world.watch(this);

    peak.victims(3).forEach(Machine::crash);
    peak.world.runForMs(10_000);

    assertThat(pushes).isBetween(1, 5 * peak.view().slots());
  }
}
