package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A pool that is large for its shards, so that workers reach owners through their homes. */
class BusyLinkStoriesTest implements Observer {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(24, 4));
  private int relayed;
  private int direct;

  @Test
  void busyWorkersTalkToOwnersDirectlyAndGoBackToTheirHomesWhenQuiet() {
    stage.world.watch(this);
    stage.submit(10_000, sleep("a", 100));
    stage.world.runForMs(5_000);
    countFor(3_000);
    assertThat(direct).isGreaterThan(1_000).isGreaterThan(10 * relayed);

    stage.world.runForMs(60_000);
    stage.submit(20, sleep("a", 100));
    countFor(1_000);
    assertThat(relayed).isGreaterThan(10);
  }

  private void countFor(long ms) {
    relayed = 0;
    direct = 0;
    stage.world.runForMs(ms);
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (envelope.body() instanceof RoutingMessage.Relay relay && relay.hops() == 1) {
      relayed += aboutTasks(relay.body()) ? 1 : 0;
    } else {
      direct += aboutTasks(envelope.body()) ? 1 : 0;
    }
  }

  private static boolean aboutTasks(Object message) {
    return message instanceof OwnerMessage.Report || message instanceof WorkerMessage.Orders;
  }
}
