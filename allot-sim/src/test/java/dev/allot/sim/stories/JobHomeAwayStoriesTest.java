package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.sim.pool.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobHomeAwayStoriesTest {
  @Test
  @ExpectedToFail("N56: a job's record is on one shard, which must count each task first")
  void everyJobTakesKeylessTasksWhileOneShardIsAway() {
    Stage stage = new Stage(4, Map.of("a", lane(1)), peers(20, 1));
    List<SimulatedHost> away = stage.replicas(0);
    stage.world.network().split(away.stream().map(SimulatedHost::machine).toList());
    stage.world.runForMs(20_000);
    SimulatedHost inReach =
        stage.pool.hosts().stream().filter(host -> !away.contains(host)).findFirst().orElseThrow();
    List<TaskRequest> tasks = IntStream.range(0, 40).mapToObj(i -> inJob("a", "j" + i)).toList();

    List<Submission> answers = stage.call(inReach, (api, reply) -> api.submit(tasks, reply));

    assertThat(answers).map(Submission::status).containsOnly(Submission.Status.ACCEPTED);
  }
}
