package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.JobInput;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.shard.model.Letter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job's expired results leave for its followers. */
class KeptResultsStoriesTest {
  private final Stage stage = BackupStoriesTest.original(1, 8);

  @ParameterizedTest
  @ValueSource(strings = {"one", "two", "three"})
  void aFollowerWhoseShardCannotReachTheJobsHomeKeepsItsInputs(String key) {
    Lanes lanes = new Lanes(Map.of("a", Stage.lane(1)), "10s");
    stage.<Lanes>call((api, reply) -> api.setLanes(lanes, reply));
    TaskRequest.Builder task = TaskRequest.builder("a").job("j").sleepMs(1L);
    stage.submit(IntStream.range(0, 20).mapToObj(i -> task.key("j:" + i).build()).toList());
    stage.submit(List.of(task.key("j:20").needs(List.of("absent")).build()));
    stage
        .world
        .network()
        .lose(
            sent ->
                sent.body() instanceof CallMessage.Call call
                    && call.request() instanceof Request.Deliver mail
                    && mail.letters().stream().anyMatch(Letter.Follow.class::isInstance));

    stage.submit(
        List.of(
            TaskRequest.builder("a")
                .key(key)
                .command(List.of("true"))
                .afterAny(List.of("j"))
                .inputFrom(List.of(JobInput.of("j")))
                .build()));
    stage.world.runForMs(40_000);

    assertThat(KeptResultsTrial.kept(stage, "j")).hasSize(20);
  }
}
