package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Charges;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import dev.allot.env.PeerId;
import dev.allot.view.ReplicaSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The reports of usage and charges, after failures of tasks and of peers. */
class SumsStoriesTest {
  @Test
  void cpuTimeCoversEveryAttemptThatIsCharged() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    stage.world.machines().forEach(machine -> machine.commands().cpuMs = 1_000);

    stage.submit(1, TaskRequest.builder("a").command(List.of("false")).retries(3).build());
    stage.world.runForMs(20_000);

    assertThat(charges(stage).rows()).map(Charges.Row::cpuMs).containsExactly(4_000L);
  }

  @Test
  void chargesNameAShardThatWaitsForDisksBeforeAClientGivesUp() {
    Stage stage = new Stage(16, Map.of("a", lane(1)), peers(16, 4));
    PeerId asked = requireNonNull(stage.pool.host(0).peer()).id();
    ReplicaSet lost =
        stage.view().shards().sets().stream()
            .filter(set -> !set.seated(asked))
            .findFirst()
            .orElseThrow();
    int shard = stage.view().shards().sets().indexOf(lost);
    stage
        .world
        .network()
        .split(
            lost.seats().stream()
                .map(seat -> requireNonNull(stage.world.machineAt(seat.address())))
                .toList());
    stage.world.runForMs(30_000);
    long askedAtMs = stage.world.nowMs();

    assertThat(charges(stage).unreachableShards()).contains(shard);
    assertThat(stage.world.nowMs() - askedAtMs).isLessThan(1_000);
  }

  @Test
  @ExpectedToFail("leads-1: what lost runs had used is taken out of a single step")
  void noStepOfUsageIsNegativeOrAboveThePoolsSlots() {
    Stage stage = new Stage(4, Map.of("a", lane(1)), peers(5, 4));
    stage.submit(100, sleep("a", 600_000));
    stage.world.runForMs(90_000);
    stage.pool.host(3).machine().crash();
    stage.pool.host(4).machine().crash();
    stage.world.runForMs(45_000);

    Usage usage = stage.call((api, reply) -> api.usage(140_000, 14, reply));

    assertThat(usage.lanes().getFirst().receivedMs())
        .allSatisfy(ms -> assertThat(ms).isBetween(0L, 210_000L));
  }

  private static Charges charges(Stage stage) {
    return stage.call((api, reply) -> api.charges(null, Charges.By.LANE, 0, Long.MAX_VALUE, reply));
  }
}
