package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Limits that the docs state as numbers. */
class LimitStoriesTest {
  private static final Map<String, Lanes.Node> LANES = Map.of("a", Stage.lane(1));

  @Test
  @Tag("sweep")
  void inALargePool256PeersHoldReplicasAnd63VoteAlsoAfterCrashes() {
    Stage stage = new Stage(ShardTable.USUAL_COUNT, LANES, peers(280, 1));
    assertDutiesAreBounded(stage, 280);

    List<SimulatedHost> hosts = stage.pool.hosts();
    for (SimulatedHost victim : hosts.subList(270, 280)) {
      victim.machine().crash();
      stage.world.runForMs(500);
    }
    stage.world.runForMs(20_000);

    assertDutiesAreBounded(stage, 270);
  }

  private static void assertDutiesAreBounded(Stage stage, int members) {
    assertThat(stage.view().members()).hasSize(members);
    assertThat(((AgreedView) stage.view()).voters()).hasSize(63);
    assertThat(stage.view().shards().sets().stream().flatMap(set -> set.replicas().stream()))
        .doesNotHaveDuplicates()
        .hasSize(256);
    assertThat(stage.world.machines().stream().filter(LimitStoriesTest::runsWithRows)).hasSize(256);
  }

  private static boolean runsWithRows(Machine machine) {
    return machine.running() && !machine.disk().scan(new byte[0], new byte[] {-1}).isEmpty();
  }

  @Test
  @Tag("sweep")
  void aPeerThatKeepsFailingToLaunchATaskCountsOnceForUpTo200Attempts() {
    Stage stage = new Stage(1, LANES, peers(3, 0), peers(1, 1));
    stage.pool.host(3).machine().setLaunchesFail(true);

    String id = stage.submit(1, TaskRequest.command("a", null, List.of("true"))).getFirst();
    stage.world.runForMs(Duration.ofHours(4).toMillis());

    // The 200th and 201st attempts are the second and third of the three faults that fail a task.
    Task task = stage.task(id);
    assertThat(task.state()).isEqualTo(Task.State.FAILED);
    assertThat(task.attempts()).isEqualTo(201);
    assertThat(Stage.resultOf(task).reason()).contains("cannot run commands");
    assertThat(Stage.resultOf(task).chargedMs()).isZero();
  }
}
