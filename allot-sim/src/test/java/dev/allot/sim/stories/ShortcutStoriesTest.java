package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Submission;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** In a large pool, a peer that is often sent tasks passes them to their owners directly. */
class ShortcutStoriesTest implements Observer {
  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(40, 4));
  private final SimulatedHost gateway = stage.plainWorkers().getFirst();
  private final List<Address> relayedBy = new ArrayList<>();

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (from.equals(gateway.machine())
        && envelope.body() instanceof RoutingMessage.Relay relay
        && relay.body() instanceof CallMessage.Call call
        && call.request() instanceof Request.Submit) {
      relayedBy.add(to);
    }
  }

  @Test
  void onlyItsFirstTasksGoByWayOfItsHome() {
    stage.world.watch(this);
    submitOneByOne(40);
    assertThat(relayedBy).isNotEmpty();

    relayedBy.clear();
    submitOneByOne(40);
    assertThat(relayedBy).isEmpty();
  }

  @Test
  void itGoesBackToItsHomeWhenTheDirectLinksFail() {
    stage.world.watch(this);
    submitOneByOne(40);
    Address home = relayedBy.getFirst();
    List<Machine> otherOwners =
        stage.pool.hosts().stream()
            .filter(
                host ->
                    stage.view().shards().sets().stream()
                        .anyMatch(set -> set.owner().equals(host.peer().id())))
            .map(SimulatedHost::machine)
            .filter(machine -> !machine.address().equals(home))
            .toList();

    relayedBy.clear();
    stage.world.network().cut(List.of(gateway.machine()), otherOwners);
    submitOneByOne(40);

    assertThat(relayedBy).isNotEmpty();
  }

  private void submitOneByOne(int tasks) {
    for (int task = 0; task < tasks; task++) {
      List<Submission> answers =
          stage.call(gateway, (api, reply) -> api.submit(List.of(sleep("a", 1)), reply));
      assertThat(answers.getFirst().status()).isEqualTo(Submission.Status.ACCEPTED);
      stage.world.runForMs(100);
    }
  }
}
