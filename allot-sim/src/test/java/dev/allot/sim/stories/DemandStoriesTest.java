package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.allot.api.Demand;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an autoscaler is told, on a pool of 5 peers with 2 slots each. */
class DemandStoriesTest {
  private static final Map<String, Lanes.Node> PAIR =
      Map.of("x", Stage.lane(1), "y", Stage.lane(1));

  private final Stage stage =
      new Stage(
          8,
          Map.of(
              "a", Stage.lane(1),
              "paused", new Lanes.Node(1, null, true, null, null),
              "capped", new Lanes.Node(1, 16, null, null, PAIR)),
          Stage.peers(5, 2));

  @Test
  void tasksAreCountedByShapeAndThoseThatFitNoPeerAreMarked() {
    stage.submit(25, task("a").build());
    stage.submit(3, task("a").slots(2).needs(List.of("big", "ssd")).build());
    stage.submit(4, task("a").slots(2).needs(List.of("ssd", "big")).suspend(false).build());

    assertThat(demand())
        .extracting(
            Demand.OfShape::slots,
            Demand.OfShape::needs,
            Demand.OfShape::tasks,
            Demand.OfShape::fits)
        .containsExactly(
            tuple(1, List.of(), 15L, true), tuple(2, List.of("big", "ssd"), 7L, false));
  }

  @Test
  void lanesUnderOneCapAskOnlyForWhatIsLeftOfIt() {
    stage.submit(50, task("capped/x").build());
    stage.world.runForMs(5_000);
    stage.submit(50, task("capped/y").build());

    assertThat(demand())
        .extracting(Demand.OfShape::tasks)
        .as("the cap, less the pool's slots")
        .containsExactly(16L - 10);
  }

  @Test
  void workThatNoMachineWouldStartIsLeftOut() {
    stage.submit(30, task("a").job("limited").maxRunning(2).build());
    stage.submit(30, task("a").job("next").after(List.of("limited")).build());
    stage.submit(30, task("a").job("held").hold(true).build());
    stage.submit(30, task("paused").build());

    assertThat(demand()).isEmpty();
  }

  @Test
  void whatSlowedTasksLackIsDemandUntilThePoolHasIdleRoomForIt() {
    stage.submit(10, task("a").build());
    stage.world.runForMs(5_000);
    stage.submit(4, task("capped/x").build());

    assertThat(demand()).extracting(Demand.OfShape::tasks).containsExactly(4L);

    stage.pool.start(stage.pool.add(Stage.peers(1, 8)));
    stage.world.runForMs(20_000);

    assertThat(demand())
        .singleElement()
        .satisfies(shape -> assertThat(shape.tasks()).isZero())
        .satisfies(shape -> assertThat(shape.slowed()).isGreaterThanOrEqualTo(4));
  }

  @Test
  void aLimitedJobAsksForItsFreePlaces() {
    stage.submit(200, task("a").job("limited").maxRunning(14).build());

    assertThat(demand()).extracting(Demand.OfShape::tasks).containsExactly(4L);
  }

  @Test
  @ExpectedToFail("N27: each parked queue of a job is counted up to the whole job's limit")
  void limitedJobsThatAreParkedAskOnlyForTheirPlaces() {
    stage.submit(
        IntStream.range(0, 6_000)
            .mapToObj(
                i -> task("a").job("j" + i / 2).maxRunning(1).needs(List.of("n" + i % 2)).build())
            .toList());

    assertThat(demand().stream().mapToLong(Demand.OfShape::tasks).sum()).isEqualTo(3_000);
  }

  @Test
  void aLimitedJobThatFitsNoPeerAsksForItsPlaces() {
    stage.submit(200, task("a").job("limited").maxRunning(6).needs(List.of("big")).build());

    assertThat(demand())
        .extracting(Demand.OfShape::tasks, Demand.OfShape::fits)
        .containsExactly(tuple(6L, false));
  }

  private static TaskRequest.Builder task(String lane) {
    return Stage.sleep(lane, 600_000).toBuilder();
  }

  private List<Demand.OfShape> demand() {
    stage.world.runForMs(15_000);
    return stage.call(PoolApi::demand).shapes();
  }
}
