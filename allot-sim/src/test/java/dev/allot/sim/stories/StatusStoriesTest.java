package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusStoriesTest {
  @Test
  void tasksThatStandStillBesideALenderTakeNothingOffTheCountOfTheOthers() {
    Map<String, Lanes.Node> lanes = Map.of("batch", Stage.lane(1), "web", Stage.lane(1));
    Stage small = new Stage(1, lanes, Stage.peers(4, 1));
    small.submit(4, Stage.sleep("batch", 600_000));
    small.world.runForMs(2_000);
    small.submit(2, Stage.sleep("web", 600_000));
    small.world.runForMs(5_000);

    assertThat(small.call(PoolApi::status).lanes())
        .map(lane -> lane.running())
        .containsExactly(2L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void everyPeerShowsTheSlotsInUseAtOnceAndThroughADrain(int leaver) {
    Stage stage = new Stage(64, Map.of("batch", lane(1)), peers(4, 1));
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(15));
    stage.submit(4, sleep("batch", 600_000));
    assertThat(stage.world.runUntil(() -> stage.running().size() == 4, 1_000)).isTrue();

    stage.pool.host(leaver).leave(() -> {});

    long untilMs = stage.world.nowMs() + 2_000;
    while (stage.world.nowMs() < untilMs) {
      for (SimulatedHost host : stage.pool.hosts()) {
        assertThat(stage.call(host, PoolApi::status).slotsInUse()).isEqualTo(4);
      }
      stage.world.runForMs(5);
    }
  }
}
