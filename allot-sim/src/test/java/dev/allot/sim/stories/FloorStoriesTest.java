package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.testkit.World;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A borrower keeps a tenth of its slots while its lane's share pays for that. */
class FloorStoriesTest {
  @Test
  void slowedTasksKeepTheirFloorOnceTheirLaneHasShrunkToItsSureShare() {
    Map<String, Lanes.Node> lanes = Map.of("lender", lane(3), "borrower", lane(1));
    Stage stage = new Stage(1, lanes, peers(2, 4, "far"), peers(1, 4, "near"));
    stage.submit(8, sleep("borrower", 8_000, 0, 1, "far"));
    stage.world.runForMs(2_000);
    stage.submit(3, sleep("borrower", 600_000));
    stage.world.runForMs(2_000);
    stage.submit(3, sleep("lender", 600_000, 0, 1, "near"));
    stage.world.runForMs(40_000);

    assertThat(stage.slotsUsed(5_000, "lender")).isCloseTo(3, within(1e-6));
    assertThat(stage.running())
        .hasSize(6)
        .map(task -> stage.slotsUsed(5_000, task::equals))
        .allMatch(speed -> speed >= 0.099);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 3_600_000})
  void aLaneWithTasksThatCannotBeSlowedKeepsItsFloorsWhileNoShareIsMissedForIt(long fastMs) {
    Stage stage = new Stage(1, Map.of("batch", lane(1), "web", lane(7)), peers(4, 4));
    stage.submit(2, sleep("batch", fastMs).toBuilder().suspend(false).build());
    stage.world.runForMs(2_000);
    stage.submit(14, sleep("batch", 1_000_000));
    stage.world.runForMs(4_000);
    stage.submit(500, sleep("web", 20_000));
    stage.world.runForMs(15_000);

    assertThat(stage.slotsUsed(12_000, task -> Objects.equals(task.sleepMs(), 1_000_000L)))
        .isGreaterThan(0.099 * 14);
    stage.world.runForMs(585_000);
    assertThat(stage.slotsUsed(600_000, "batch")).isCloseTo(2, withinPercentage(5));
    assertThat(stage.slotsUsed(600_000, "web")).isCloseTo(14, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 150})
  void aLenderFillsNoPeerWhileASlowOneHasRoom(int delayMs) {
    for (int seed = 1; seed <= 6; seed++) {
      Stage stage =
          new Stage(
              new World(seed),
              8,
              Map.of("lender", lane(3), "borrower", lane(1)),
              _ -> {},
              peers(3, 4));
      stage.submit(12, sleep("borrower", 600_000));
      stage.world.runForMs(3000);
      stage.world.network().setSlowSender(stage.pool.host(2).machine(), delayMs, 0);

      // Tasks that cannot be slowed are all placed by the decider.
      stage.submit(9, sleep("lender", 600_000).toBuilder().suspend(seed % 2 == 0).build());
      stage.world.runForMs(4000);

      assertThat(stage.slotsUsed(1000, "lender")).as("seed %d", seed).isCloseTo(9, within(1e-6));
      assertThat(stage.running())
          .as("seed %d", seed)
          .map(task -> stage.slotsUsed(1000, task::equals))
          .allMatch(speed -> speed >= 0.1);
    }
  }
}
