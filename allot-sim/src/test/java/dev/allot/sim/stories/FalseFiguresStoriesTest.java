package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Attempt;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.api.Usage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Figures that the web page shows, and that were false in the peers' answers. */
class FalseFiguresStoriesTest {
  @Test
  void noMoreIsDueUnderACapThanTheCap() {
    Lanes.Node group = new Lanes.Node(1, 2, null, null, Map.of("a", lane(1), "b", lane(1)), null);
    Stage stage = new Stage(4, Map.of("g", group), peers(4, 4));
    stage.submit(2, sleep("g/a", 600_000));
    stage.world.runForMs(5_000);
    stage.submit(4, sleep("g/b", 600_000));
    stage.world.runForMs(90_000);

    Usage usage = stage.call((api, reply) -> api.usage(60_000, 1, reply));
    assertThat(usage.lanes().stream().mapToLong(lane -> lane.dueMs().getFirst()).sum())
        .isBetween(100_000L, 130_000L);
  }

  @Test
  void anEvictedTaskHasOneFigureOfLostWork() {
    Stage stage =
        new Stage(1, Map.of("a", lane(1), "b", lane(9)), peers(3, 0), peers(2, 4).asWorkerOnly());
    TaskRequest whole =
        TaskRequest.builder("a").command(List.of("sleep", "600")).exclusive(true).build();
    stage.submit(2, whole.toBuilder().preemptible(true).build());
    stage.world.runForMs(11_000);
    stage.submit(1, whole.toBuilder().lane("b").build());
    stage.world.runForMs(30_000);

    Usage.Lane lane =
        stage.<Usage>call((api, reply) -> api.usage(600_000, 1, reply)).lanes().getFirst();
    assertThat(lane.evictedMs().getFirst()).isGreaterThan(40_000);
    assertThat(lane.lostMs().getFirst()).isGreaterThan(lane.evictedMs().getFirst() * 9 / 10);
  }

  @Test
  void aLostAttemptLastsOnlyUntilItsPeerFellSilent() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 0), peers(2, 1).asWorkerOnly());
    String id = stage.submit(1, sleep("a", 600_000)).getFirst();
    stage.world.runForMs(20_000);
    stage.runs(_ -> true).getFirst().machine().crash();
    stage.world.runForMs(40_000);

    Attempt lost = requireNonNull(stage.task(id).earlierAttempts()).getFirst();
    assertThat(lost.endedAtMs() - lost.startedAtMs()).isBetween(18_000L, 23_000L);
  }
}
