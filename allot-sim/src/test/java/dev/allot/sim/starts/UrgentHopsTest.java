package dev.allot.sim.starts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class UrgentHopsTest implements Observer {
  private int relayed;
  private int direct;

  @Test
  @Tag("sweep")
  void aTrickleInAFleetGoesToWorkersForWhichNoHomeRelays() {
    var campus = new Campus(1, 200);
    campus.world.watch(this);

    campus.world.runForMs(5_000);

    assertThat(direct).isGreaterThan(100).isGreaterThan(10 * relayed);
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (envelope.body() instanceof RoutingMessage.Relay relay && relay.hops() == 1) {
      relayed += isOfOneSlot(relay.body()) ? 1 : 0;
    } else {
      direct += isOfOneSlot(envelope.body()) ? 1 : 0;
    }
  }

  /** A wider task is placed by its decider. */
  private static boolean isOfOneSlot(Object message) {
    return message instanceof WorkerMessage.Orders orders
        && orders.assignments().stream().anyMatch(each -> each.slots() == 1);
  }
}
