package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cases in which a roll could mistake a bad build for a good one, or a good one for bad. */
@Tag("sweep")
class BadBuildStoriesTest {
  private Stage stage = withWorkersOf(1);
  private final List<SimulatedHost> reached = new ArrayList<>();

  @Test
  void aBuildThatStartsNoCommandDoesNotReachEveryPeer() {
    stage.submit(2_000, TaskRequest.builder("a").command(List.of("sleep", "2")).build());

    roll(host -> host.machine().setLaunchesFail(true));

    assertThat(reached).hasSizeLessThan(workers().size());
    assertThat(stage.waitingFor(stage.pool.host(0))).contains("starts no command");
  }

  @Test
  void norDoesOneWhoseCommandsStartAndThenFail() {
    stage.submit(2_000, TaskRequest.builder("a").command(List.of("sleep", "2")).build());

    roll(host -> host.machine().commands().setFailing(true));

    assertThat(reached).hasSizeLessThan(workers().size());
  }

  @Test
  void aTeamWhoseCommandsFailAnywhereHoldsUpNoRoll() {
    stage.submit(2_000, TaskRequest.builder("a").command(List.of("false")).build());

    roll(_ -> stage.submit(200, TaskRequest.builder("a").command(List.of("false")).build()));

    assertThat(reached).hasSameElementsAs(workers());
  }

  @Test
  @ExpectedToFail("rolls-1: a lane counts as working until its first failure has come back")
  void norDoesOneWhoseLastJobWorked() {
    stage = withWorkersOf(8);
    stage.submit(100, TaskRequest.builder("a").command(List.of("sleep", "0.1")).build());
    stage.world.runForMs(10_000);
    TaskRequest typo = TaskRequest.builder("a").command(List.of("false")).build();

    roll(
        _ -> {
          if (reached.size() == 1) {
            stage.world.afterMs(5_000, () -> stage.submit(200, typo));
          }
        });

    assertThat(reached).hasSameElementsAs(workers());
  }

  @Test
  void norDoesOneOfWhichMostFail() {
    for (int i = 0; i < 100; i++) {
      stage.submit(20, TaskRequest.builder("a").command(List.of("false")).build());
      stage.submit(1, TaskRequest.builder("a").command(List.of("sleep", "20")).build());
    }

    roll(_ -> {});

    assertThat(reached).hasSameElementsAs(workers());
  }

  @Test
  @ExpectedToFail("any trial has an end")
  void aBuildThatDiesAfterAMinuteDoesNotReachEveryPeer() {
    roll(host -> stage.world.afterMs(70_000, host.machine()::crash));

    assertThat(reached).hasSizeLessThan(workers().size());
  }

  @Test
  void theRollGoesOnOnceCommandsStartAgain() {
    stage.submit(2_000, TaskRequest.builder("a").command(List.of("sleep", "2")).build());

    roll(
        host -> {
          if (reached.size() == 1) {
            host.machine().setLaunchesFail(true);
            stage.world.afterMs(70_000, () -> host.machine().setLaunchesFail(false));
          }
        });

    assertThat(reached).hasSameElementsAs(workers());
  }

  @Test
  void aRollGoesOnThoughOneWorkerVanishes() {
    roll(
        host -> {
          if (reached.size() == 1) {
            stage.world.afterMs(2_000, host.machine()::crash);
          }
        });

    assertThat(reached).hasSameElementsAs(workers());
  }

  @Test
  void aWorkerThatIsSlowOnItsWayBackIsNotCalledFailing() {
    Set<String> stages = new HashSet<>();
    for (int second = 1; second < 120; second++) {
      stage.world.afterMs(
          1_000L * second,
          () ->
              stage
                  .pool
                  .host(0)
                  .call(
                      (api, reply) -> api.stops(reply),
                      Reply.<Stops>of(
                          all -> all.stops().forEach(each -> stages.add(each.stage())), _ -> {})));
    }

    roll(
        host -> {
          if (reached.size() == 1) {
            stage.world.afterMs(3_000, host.machine()::pause);
            stage.world.afterMs(11_000, host.machine()::resume);
          }
        });

    assertThat(stages).contains("trial").doesNotContain("failing");
  }

  @Test
  void butNotIfEachDoes() {
    roll(host -> stage.world.afterMs(2_000, host.machine()::crash));

    assertThat(reached).hasSizeLessThanOrEqualTo(3);
  }

  private static Stage withWorkersOf(int slots) {
    return new Stage(2, Map.of("a", lane(1)), peers(3, 0), peers(6, slots).asWorkerOnly());
  }

  private List<SimulatedHost> workers() {
    return stage.pool.hosts().subList(3, 9);
  }

  private void roll(Consumer<SimulatedHost> afterRestart) {
    for (SimulatedHost host : workers()) {
      host.setServiceManager(
          () -> {
            reached.add(host);
            stage.pool.start(host);
            afterRestart.accept(host);
          });
    }
    var all = StopRequest.of(workers().stream().map(SimulatedHost::name).toArray(String[]::new));
    stage.<Stops>call((api, reply) -> api.planStops(StopRequest.Action.RESTART, all, reply));
    stage.world.runForMs(300_000);
  }
}
