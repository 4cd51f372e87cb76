package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A lane is removed without force just as it is sent a task. */
class LaneRemovalStoriesTest {
  private static final Lanes ONLY_A = new Lanes(Map.of("a", Stage.lane(1)));

  private final Stage stage = PipelineStage.open();

  @Test
  void oneOfTheTwoIsRefused() {
    Set<List<String>> winners = new HashSet<>();
    for (int delayMicros = 0; delayMicros < 16_000; delayMicros += 500) {
      String lane = "p" + delayMicros;
      stage.forceLanes(Map.of("a", Stage.lane(1), lane, Stage.lane(1)));
      stage.world.runForMs(500);
      List<String> won = new ArrayList<>();

      stage
          .pool
          .host(1)
          .<Lanes>call(
              (api, reply) -> api.setLanes(ONLY_A, reply),
              Reply.of(_ -> won.add("removal"), _ -> {}));
      stage.world.afterMicros(
          delayMicros,
          () ->
              stage
                  .pool
                  .host(2)
                  .<List<Submission>>call(
                      (api, reply) -> api.submit(List.of(Stage.sleep(lane, 1_000)), reply),
                      Reply.of(
                          answers ->
                              answers.stream()
                                  .filter(answer -> answer.error() == null)
                                  .forEach(_ -> won.add("task")),
                          _ -> {})));
      stage.world.runForMs(4_000);
      winners.add(won);
    }

    assertThat(winners).containsExactlyInAnyOrder(List.of("removal"), List.of("task"));
  }

  @Test
  void aTaskThatGoesWithItsPausedLaneSaysSo() {
    stage.forceLanes(
        Map.of("a", Stage.lane(1), "b", new Lanes.Node(1.0, null, true, null, null, null)));
    String id = stage.submit(1, Stage.sleep("b", 1)).getFirst();

    stage.forceLanes(ONLY_A.lanes());
    stage.world.runForMs(15_000);

    assertThat(Stage.resultOf(stage.task(id)).reason()).contains("lane was removed");
  }

  @Test
  void theLaneTakesTasksAgainIfThePeerThatWasRemovingItDies() {
    Machine remover = stage.pool.host(1).machine();
    List<Request> closings = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.body() instanceof CallMessage.Call call
                && call.request() instanceof Request.CountUnfinished count
                && count.closingAt() != null) {
              closings.add(count);
            }
          }
        });
    stage
        .pool
        .host(1)
        .<Lanes>call((api, reply) -> api.setLanes(ONLY_A, reply), Reply.of(_ -> {}, _ -> {}));
    assertThat(stage.world.runUntil(() -> !closings.isEmpty(), 1_000)).isTrue();
    long revision = stage.view().poolConfig().revision();
    remover.crash();
    stage.world.runForMs(8_000);

    assertThat(stage.view().poolConfig().revision()).isEqualTo(revision + 1);
    assertThat(stage.submit(40, Stage.sleep("b", 1))).hasSize(40);
  }
}
