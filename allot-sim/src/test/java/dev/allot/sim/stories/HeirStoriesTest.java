package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.Submission;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a shard's next owner has from the start. */
class HeirStoriesTest {
  @Test
  void itLearnsWhichClaimsNeverLeftForADeadWorker() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(8, 0), peers(2, 4));
    stage.world.runForMs(6_000);
    Machine owner = stage.replicas(0).getFirst().machine();
    SimulatedHost gateway = stage.replicas(0).getLast();
    stage.pool.host(8).machine().powerOff();
    stage.<List<Submission>>call(
        gateway, (api, reply) -> api.submit(Collections.nCopies(4, sleep("a", 9_000)), reply));

    owner.pause();
    stage.<List<Submission>>call(
        gateway, (api, reply) -> api.submit(List.of(sleep("a", 1)), reply));
    assertThat(stage.replicas(0).getFirst().machine()).isNotEqualTo(owner);
    assertThat(stage.running()).hasSizeLessThan(4);
    owner.resume();
    stage.world.runForMs(1_000);

    assertThat(stage.running()).hasSize(4);
  }

  @Test
  void itHasLinksToAllTheOtherOwners() {
    Stage stage = new Stage(16, Map.of("a", lane(1)), peers(40, 1));
    stage.world.runForMs(90_000);
    Multiset<Machine> handshakes = HashMultiset.create();
    stage.world.watch(
        new Observer() {
          @Override
          public void shookHands(Machine machine) {
            handshakes.add(machine);
          }
        });
    Machine owner = stage.replicas(0).getFirst().machine();

    owner.crash();
    stage.world.runForMs(200);

    Machine heir = stage.replicas(0).getFirst().machine();
    assertThat(heir).isNotEqualTo(owner);
    assertThat(handshakes.count(heir)).isZero();
  }
}
