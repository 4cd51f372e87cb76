package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Explanation;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task that must wait for long keeps nothing from tasks that could run meanwhile. */
class BlockedTasksStoriesTest {
  private static final long HELD_MS = 600_000;
  private static final Workload.Group TWO_GPUS =
      new Workload.Group(1, 4, List.of("big"), "", null, 0, Map.of("gpu", 2), false);

  @Test
  void whyNamesWhatEachTaskLacks() {
    Lanes.Node firm = new Lanes.Node(1, null, null, null, null).withSuspend(false);
    Stage stage = stage(Map.of("a", lane(3), "other", firm));
    stage.submit(2, gpus("other", HELD_MS, 1).build());
    stage.submit(4, sleep("other", HELD_MS, 0, 1, "ssd"));
    stage.world.runForMs(2_000);
    String gpu = stage.submit(1, gpus("a", 1_000, 1).build()).getFirst();
    String ssd = stage.submit(1, sleep("a", 1_000, 0, 1, "ssd")).getFirst();
    stage.world.runForMs(2_000);
    assertThat(why(stage, gpu)).contains("devices");
    assertThat(why(stage, ssd)).contains("cannot be slowed");

    String plain = stage.submit(50, sleep("a", HELD_MS)).getLast();
    stage.world.runForMs(2_000);
    assertThat(why(stage, plain)).doesNotContain("devices");
  }

  @Test
  void aCapIsUsedWhileAWideTaskWaitsForDevices() {
    Lanes.Node team = new Lanes.Node(1, 4, null, null, Map.of("x", lane(1), "y", lane(1)));
    Stage stage = stage(Map.of("team", team, "other", lane(1)));
    assertUsedMeanwhile(stage, gpus("team/x", 1_000, 2).slots(4), sleep("team/y", 1_000), 4);
  }

  @Test
  void theSureShareIsUsedWhileAWideTaskWaitsForDevices() {
    assertUsedMeanwhile(
        stage(Map.of("a", lane(1), "other", lane(3))),
        gpus("a", 1_000, 2).slots(4).suspend(false),
        sleep("a", 1_000).toBuilder().suspend(false).build(),
        5);
  }

  @Test
  void longTasksAmongBriefOnesDoNotBackfillAPeerForEver() {
    Stage stage =
        new Stage(4, Map.of("a", lane(7), "other", lane(1)), peers(3, 4), peers(1, 8, "gpu"));
    Random random = new Random(1);
    stage.submit(
        IntStream.range(0, 5_000)
            .mapToObj(
                i ->
                    sleep("other", random.nextInt(20) == 0 ? 60_000 : 1_000, 0, 1, "gpu")
                        .withKey("m" + i))
            .toList());
    stage.world.runForMs(100_000);
    List<String> wide = stage.submit(1, sleep("a", 1_000, 0, 8, "gpu"));
    // The first wrong guess shows after 10 s, and the last lasts for another minute.
    stage.world.runForMs(90_000);

    assertThat(stage.states(wide)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aLongGracePeriodLeavesThePeersOtherSlotsInUse() {
    Stage stage = stage(Map.of("a", lane(7), "batch", lane(1), "other", lane(4)));
    TaskRequest.Builder victim = command("batch", "stubborn").devices(Map.of("gpu", 1));
    stage.submit(2, victim.graceMs(60_000L).preemptible(true).build());
    stage.world.runForMs(2_000);
    List<String> lender = stage.submit(1, gpus("a", HELD_MS, 1).build());
    stage.world.runForMs(3_000);
    List<String> others = stage.submit(4, sleep("other", 1_000, 0, 1, "big"));
    stage.world.runForMs(5_000);
    assertThat(stage.states(others)).containsOnly(Task.State.SUCCEEDED);

    stage.submit(4, sleep("other", HELD_MS, 0, 1, "big").toBuilder().suspend(false).build());
    stage.submit(4, gpus("other", HELD_MS, 1).build());
    stage.world.runForMs(54_000);
    assertThat(stage.states(lender)).containsOnly(Task.State.RUNNING);
  }

  @Test
  void noTaskIsEvictedWhereTheLaneInNeedCannotRun() {
    Stage stage = stage(Map.of("a", lane(7), "batch", lane(1).withPreemptible(true)));
    stage.submit(4, command("batch", "sleep").needs(List.of("ssd")).build());
    stage.world.runForMs(1_000);
    stage.submit(30, command("batch", "sleep").build());
    stage.world.runForMs(2_000);
    stage.submit(40, command("a", "sleep").needs(List.of("ssd")).build());
    stage.world.runForMs(120_000);

    assertThat(stage.runs(run -> run.toMs() < Long.MAX_VALUE))
        .allMatch(run -> List.of("ssd").equals(run.request().needs()));
  }

  private static void assertUsedMeanwhile(
      Stage stage, TaskRequest.Builder wide, TaskRequest narrow, int limit) {
    stage.submit(2, gpus("other", HELD_MS, 1).build());
    stage.world.runForMs(HELD_MS - 120_000);
    List<String> blocked = stage.submit(1, wide.build());
    stage.world.runForMs(3_000);
    stage.submit(2_000, narrow);
    stage.world.runForMs(110_000);
    assertThat(stage.slotsUsed(110_000, narrow.lane())).isGreaterThan(0.9 * limit);

    stage.world.runForMs(15_000);
    assertThat(stage.states(blocked)).containsOnly(Task.State.SUCCEEDED);
  }

  private static String why(Stage stage, String id) {
    return stage.<Explanation>call((api, reply) -> api.why(id, reply)).message();
  }

  private static TaskRequest.Builder gpus(String lane, long sleepMs, int count) {
    return sleep(lane, sleepMs).toBuilder().devices(Map.of("gpu", count));
  }

  private static TaskRequest.Builder command(String lane, String program) {
    return TaskRequest.builder(lane).command(List.of(program, "600"));
  }

  private static Stage stage(Map<String, Lanes.Node> lanes) {
    return new Stage(4, lanes, peers(3, 4), peers(1, 4, "ssd"), TWO_GPUS);
  }
}
