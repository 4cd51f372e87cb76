package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stable peers that are cut off from the pool, but not from its clients. */
class CutOffGatewayStoriesTest {
  @Test
  void theySendClientsAwayWithinASecondAndTakeThemBackAfterTheCut() {
    Stage stage = warmPool(64);
    Fabric.Split cut = cutOffTwoAndSubmitThroughEach(stage);

    stage.world.runForMs(800);
    assertThat(sendingClientsAway(stage)).isEqualTo(stage.pool.hosts().subList(0, 2));

    cut.heal();
    stage.world.runForMs(45_000);
    assertThat(sendingClientsAway(stage)).isEmpty();
  }

  @Test
  void theOthersDoNotThoughTheirShardMustWaitForANewOwner() {
    Stage stage = warmPool(1);
    cutOffTwoAndSubmitThroughEach(stage);

    for (int step = 0; step < 300; step++) {
      stage.world.runForMs(10);
      assertThat(sendingClientsAway(stage)).isSubsetOf(stage.pool.hosts().subList(0, 2));
    }
  }

  private static Stage warmPool(int shards) {
    Stage stage = new Stage(shards, Map.of("batch", lane(1)), peers(7, 4));
    stage.world.runForMs(10_000);
    return stage;
  }

  private static Fabric.Split cutOffTwoAndSubmitThroughEach(Stage stage) {
    List<SimulatedHost> hosts = stage.pool.hosts();
    Fabric.Split cut =
        stage.world.network().split(List.of(hosts.get(0).machine(), hosts.get(1).machine()));
    for (SimulatedHost host : hosts) {
      var tasks = IntStream.range(0, 64).mapToObj(n -> sleep("batch", 10).withKey(host + "-" + n));
      host.<List<Submission>>call(
          (api, reply) -> api.submit(TaskBatch.of(tasks.toList()), null, reply),
          Reply.of(_ -> {}, _ -> {}));
    }
    return cut;
  }

  private static List<SimulatedHost> sendingClientsAway(Stage stage) {
    return stage.pool.hosts().stream().filter(host -> requireNonNull(host.peer()).slow()).toList();
  }
}
