package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.StopRequest;
import dev.allot.api.StopRequest.Action;
import dev.allot.api.Stops;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A roll brings a build that starts and joins, and dies two seconds later. */
class CrashingBuildStoriesTest {
  private final Stage stage =
      new Stage(2, Map.of("a", lane(1)), peers(6, 2), peers(8, 2).asWorkerOnly());
  private final List<SimulatedHost> reached = new ArrayList<>();
  private boolean mended;

  @ParameterizedTest
  @CsvSource({"6, 14, 100", "6, 14, 5000", "6, 14, 250000", "1, 6, 5000", "1, 6, 250000"})
  @Tag("sweep")
  void theRollHaltsAndNamesThemUntilTheyAreMended(int from, int to, long restartMs) {
    List<SimulatedHost> hosts = stage.pool.hosts().subList(from, to);
    roll(hosts, restartMs);
    stage.world.runForMs(240_000);

    assertThat(reached).hasSizeBetween(1, 2);
    assertThat(stage.call(PoolApi::stops).stuck()).isTrue();
    assertThat(stage.waitingFor(stage.pool.host(0))).contains(reached.getFirst().name());

    mended = true;
    stage.world.runForMs(280_000);
    assertThat(reached).containsExactlyInAnyOrderElementsOf(hosts);
    assertThat(stage.call(PoolApi::stops).stops()).isEmpty();
  }

  @Test
  void aCancelLeavesNothingBehind() {
    roll(stage.pool.hosts().subList(6, 14), 5_000);
    stage.world.runForMs(40_000);

    plan(Action.CANCEL, StopRequest.ALL);
    stage.world.runForMs(20_000);

    assertThat(stage.call(PoolApi::stops).stops()).isEmpty();
  }

  private void roll(List<SimulatedHost> hosts, long restartMs) {
    for (SimulatedHost host : hosts) {
      host.setServiceManager(
          () -> {
            reached.add(host);
            start(host, restartMs);
          });
    }
    plan(
        Action.RESTART,
        StopRequest.of(hosts.stream().map(SimulatedHost::name).toArray(String[]::new)));
  }

  private void start(SimulatedHost host, long restartMs) {
    stage.pool.start(host);
    if (!mended) {
      stage.world.afterMs(2_000, host.machine()::crash);
      stage.world.afterMs(2_000 + restartMs, () -> start(host, restartMs));
    }
  }

  private void plan(Action action, StopRequest request) {
    stage.<Stops>call((api, reply) -> api.planStops(action, request, reply));
  }
}
