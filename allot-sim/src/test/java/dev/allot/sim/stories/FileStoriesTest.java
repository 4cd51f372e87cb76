package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.gateway.PoolApi;
import dev.allot.spec.ImagePin;
import dev.allot.testkit.Commands;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks that have files or images, as their shards and workers see them. */
class FileStoriesTest {
  private final Stage stage =
      new Stage(
          2,
          Map.of("a", Stage.lane(1), "b", Stage.lane(9)),
          Stage.peers(2, 2),
          GpuTasks.peer(2, 1),
          Stage.peers(1, 2, "rare"));

  @Test
  void aTaskThatOnlyWaitsForTheStoreGivesUpItsGpu() {
    onEachHost(host -> host.storeHangs = true);
    List<String> ended = stage.submit(1, collecting().devices(Map.of("gpu", 1)).build());
    stage.world.runForMs(2_000);

    List<String> next = stage.submit(2, GpuTasks.of("a", 1, 1).sleepMs(1_000L).build());
    stage.world.runForMs(5_000);

    assertThat(stage.states(next)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.states(ended)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void itsLaneIsNotSaidToWaitForItsShare() {
    onEachHost(host -> host.storeHangs = true);
    stage.submit(2, collecting().build());
    stage.world.runForMs(10_000);

    assertThat(stage.call(PoolApi::status).lanes()).noneMatch(PoolStatus.Lane::waitsForItsShare);
  }

  @Test
  @ExpectedToFail(
      value = "its shard keeps a claim's permits until the result",
      withExceptions = AssertionError.class)
  void norDoesItCountTowardItsLanesCap() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, 1, null, null, null, null)));
    onEachHost(host -> host.storeHangs = true);
    stage.submit(1, collecting().build());
    stage.world.runForMs(2_000);

    List<String> next = stage.submit(1, Stage.sleep("a", 100));
    stage.world.runForMs(10_000);

    assertThat(stage.states(next)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aGpuStaysTakenWhileAProcessCannotDieAndTheStatusSaysSo() {
    var hung = new Runner.Stuck("7-0-0", Map.of("gpu", List.of("0")), 0);
    onEachHost(host -> host.stuck = List.of(hung));
    stage.world.runForMs(5_000);
    List<String> next = stage.submit(1, GpuTasks.of("a", 1, 1).sleepMs(1_000L).build());
    stage.world.runForMs(10_000);

    assertThat(stage.states(next)).containsOnly(Task.State.WAITING);
    assertThat(stage.call(PoolApi::status).toString()).contains("a process of task 7-0-0");
    onEachHost(host -> host.stuck = List.of());
    stage.world.runForMs(5_000);
    assertThat(stage.states(next)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aTaskThatHasEndedIsNotEvicted() {
    onEachHost(host -> host.storeHangs = true);
    List<String> ended =
        stage.submit(
            1,
            collecting()
                .needs(List.of("rare"))
                .memoryMb(4_000)
                .suspend(false)
                .preemptible(true)
                .build());
    stage.world.runForMs(2_000);
    stage.submit(8, command().command(List.of("sleep", "600")).preemptible(true).build());
    stage.world.runForMs(20_000);

    stage.submit(
        1, TaskRequest.builder("b").sleepMs(1_000L).needs(List.of("rare")).exclusive(true).build());
    stage.world.runForMs(30_000);
    onEachHost(host -> host.storeHangs = false);
    stage.world.runForMs(5_000);

    assertThat(Stage.resultOf(stage.task(ended.getFirst())).attempt()).isOne();
  }

  @Test
  void twoSendersWhoSawATagAtDifferentDigestsRunOneImage() {
    for (String digit : List.of("1", "2")) {
      var pin = new ImagePin("hub.test/app:v1", "sha256:" + digit.repeat(64));
      stage.submit(1, pin.addTo(command().job("train").image(pin.name()).build()));
    }
    stage.world.runForMs(1_000);

    assertThat(PipelineStage.runsOf(stage, "train"))
        .hasSize(2)
        .map(run -> run.request().image())
        .containsOnly("hub.test/app:v1@sha256:" + "1".repeat(64));
  }

  @Test
  void soDoTwoWhoBeginItAtOnceInDifferentSetsOfLanes() {
    var early = new ImagePin("hub.test/app:v1", "sha256:" + "1".repeat(64));
    var late = new ImagePin(early.name(), "sha256:" + "2".repeat(64));
    TaskRequest inA = command().job("train").image(early.name()).build();
    TaskRequest inB = inA.toBuilder().lane("b").build();
    for (List<TaskRequest> request :
        List.of(List.of(early.addTo(inA), early.addTo(inB)), List.of(late.addTo(inB)))) {
      stage
          .pool
          .host(0)
          .<List<Submission>>call(
              (api, reply) -> api.submit(request, reply), Reply.of(_ -> {}, _ -> {}));
    }
    stage.world.runForMs(5_000);

    assertThat(
            PipelineStage.runsOf(stage, "train").stream()
                .map(run -> run.request().image())
                .distinct())
        .hasSize(1);
  }

  private static TaskRequest.Builder command() {
    return TaskRequest.builder("a").command(List.of("true"));
  }

  private static TaskRequest.Builder collecting() {
    return command().collect(List.of("out"));
  }

  private void onEachHost(Consumer<Commands> change) {
    stage.pool.hosts().forEach(host -> change.accept(host.machine().commands()));
  }
}
