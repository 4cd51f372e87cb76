package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A task whose progress or end is in doubt gets the benefit of it, but at no other team's cost. */
class BenefitOfDoubtStoriesTest {
  private final Stage stage =
      new Stage(1, Map.of("a", lane(1), "b", lane(1)), peers(3, 0), peers(1, 4));

  private String startRunawayRanks() {
    var ranks = TaskRequest.builder("a").command(List.of("ranks", "9999")).slots(4).memoryMb(100);
    String id = stage.submit(1, ranks.timeLimitMs(10_000L).build()).getFirst();
    stage.world.runForMs(1_000);
    return id;
  }

  @Test
  void slowedRanksLeaveABackloggedTeamItsShareUntilTheirLastBound() {
    String id = startRunawayRanks();
    stage.submit(1_000, sleep("b", 1_000));
    for (int span = 0; span < 19; span++) {
      stage.world.runForMs(10_000);
      assertThat(stage.slotsUsed(10_000, "b")).as("span %d", span).isGreaterThan(1.9);
    }
    assertThat(stage.task(id).result()).isNull();
    stage.world.runForMs(20_000);

    assertThat(resultOf(stage.task(id)).reason()).contains("10 times the slot-time");
  }

  @Test
  void slowedRanksKeepNoLenderWaiting() {
    startRunawayRanks();
    for (int round = 0; round < 20; round++) {
      stage.submit(2, sleep("b", 1_900));
      stage.world.runForMs(2_000);
      assertThat(stage.slotsUsed(1_000, "b")).as("round %d", round).isGreaterThan(1.7);
    }
  }

  @Test
  void commandsThatDieOfASignalHoldNoSlotsWhileTheirEndsAreInDoubt() {
    var dying = TaskRequest.builder("a").command(List.of("signalled")).build();
    String id = stage.submit(5_000, dying).getFirst();
    stage.submit(1_000, sleep("b", 1_000));
    stage.world.runForMs(30_000);

    assertThat(stage.slotsUsed(25_000, "b")).isGreaterThan(1.9);
    assertThat(resultOf(stage.task(id)).exitCode()).isEqualTo(143);
    assertThat(resultOf(stage.task(id)).chargedMs()).isLessThan(10);
    assertThat(resultOf(stage.task(id)).suspendedMs()).isZero();
  }
}
