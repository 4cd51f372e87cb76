package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.Usage;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What users are told of a task that waits behind its own lane. */
class TrueCauseStoriesTest {
  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(3, 2));

  @Test
  void aLaneThatHasJustFilledThePoolIsNotSaidToBeHeldBack() {
    stage.submit(12, sleep("a", 600_000));
    String late = stage.submit(1, sleep("a", 1_000, -1, 1)).getFirst();

    for (int look = 0; look < 60; look++) {
      assertThat(why(late)).doesNotContain("memory", "cannot be slowed");
      stage.world.runForMs(50);
    }
  }

  @Test
  void aLaneWhoseTasksNeverEndIsSaidToBeStalled() {
    stage.submit(6, sleep("a", 600_000));
    stage.world.runForMs(2_000);
    String child = stage.submit(1, sleep("a", 1_000, 9, 1)).getFirst();
    stage.world.runForMs(10_000);
    assertThat(why(child)).doesNotContain("stalled");
    assertThat(statusOfA().stalledForMs()).isNull();

    stage.world.runForMs(25_000);
    assertThat(why(child)).contains("stalled", "another lane");
    assertThat(statusOfA().stalledForMs()).isBetween(30_000L, 40_000L);

    String elsewhere = stage.submit(1, sleep("b", 1_000)).getFirst();
    stage.world.runForMs(2_000);
    assertThat(stage.task(elsewhere).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aBacklogThatMovesIsNotStalled() {
    String last = stage.submit(100, sleep("a", 20_000)).getLast();
    stage.world.runForMs(55_000);

    assertThat(why(last)).doesNotContain("stalled");
    assertThat(statusOfA().stalledForMs()).isNull();
  }

  @Test
  void noTaskIsBehindMoreTasksThanWait() {
    stage.submit(6, sleep("a", 600_000));
    stage.world.runForMs(2_000);
    List<String> waiting = stage.submit(8, sleep("a", 1_000));
    stage.world.runForMs(5_000);

    assertThat(waiting)
        .map(this::why)
        .noneMatch(text -> text.matches(".*behind about ([89]|\\d\\d+) tasks.*"));
  }

  @Test
  void aHealthyPoolLosesNoWorkAndItsStatusAgreesWithItself() {
    stage.submit(600, sleep("a", 2_000));
    stage.world.runForMs(5_000);
    stage.submit(600, sleep("b", 700));
    for (int look = 0; look < 300; look++) {
      stage.world.runForMs(310);
      PoolStatus status = stage.call(PoolApi::status);
      for (PoolStatus.Lane lane : status.lanes()) {
        assertThat(lane.heldBy() == null || lane.running() < lane.due()).isTrue();
        assertThat(status.borrowers())
            .filteredOn(borrower -> borrower.lane().equals(lane.lane()))
            .allMatch(borrower -> borrower.slots() == lane.running() - lane.due());
      }
    }

    Usage usage = stage.call((api, reply) -> api.usage(600_000, 1, reply));
    assertThat(usage.lanes()).flatMap(Usage.Lane::lostMs).containsOnly(0L);
  }

  @Test
  void aBacklogThatCannotBeCountedIsUnknownAndNeverStale() {
    stage.submit(50, sleep("a", 600_000));
    stage.pool.host(1).machine().crash();
    stage.pool.host(2).machine().crash();

    assertThat(statusOfA().waiting()).isNull();
  }

  private PoolStatus.Lane statusOfA() {
    return stage.<PoolStatus>call(PoolApi::status).lanes().getFirst();
  }

  private String why(String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }
}
