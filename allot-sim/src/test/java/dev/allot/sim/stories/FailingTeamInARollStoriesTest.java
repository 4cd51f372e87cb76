package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("sweep")
class FailingTeamInARollStoriesTest {
  @Test
  void commandsThatGoOnFailingHoldUpNoRollForGood() {
    Stage stage = new Stage(2, Map.of("a", lane(1)), peers(3, 0), peers(2, 1).asWorkerOnly());
    SimulatedHost worker = stage.pool.host(3);
    TaskRequest typo =
        TaskRequest.builder("a").command(List.of("false")).hosts(List.of(worker.name())).build();
    stage.submit(8, TaskRequest.builder("a").command(List.of("sleep", "1")).build());
    stage.world.runForMs(6_000);
    worker.setServiceManager(() -> stage.pool.start(worker));
    stage.<Stops>call(
        (api, reply) ->
            api.planStops(StopRequest.Action.RESTART, StopRequest.of(worker.name()), reply));
    stage.world.runForMs(20_000);
    stage.submit(20, typo);
    stage.world.runForMs(10_000);

    for (int minute = 0; minute < 15; minute++) {
      stage.submit(1, typo);
      stage.world.runForMs(60_000);
    }

    assertThat(stage.view().members()).noneMatch(peer -> peer.plannedStop().requested());
  }
}
