package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What users expect of a job's limits, waits and ids, and do not get. */
class UnkeptJobRulesStoriesTest {
  private static Stage open() {
    return new Stage(4, Map.of("a", lane(1)), peers(3, 4));
  }

  @Test
  void aRerunKeepsTheLimitsThatWereSetOnItsJob() {
    Stage stage = open();
    stage.submit(4, sleep("j", 4_000).timeLimitMs(2_000L).build());
    var change = new JobChange("a", "j", null, null, 60_000L, 1);
    stage.<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
    cancel(stage, "j");

    stage.rerun("a", "j");
    stage.world.runForMs(20_000);

    assertThat(job(stage, "j.rerun-1").succeeded()).isEqualTo(4);
  }

  @Test
  void aTaskCanFollowOverAHundredJobs() {
    assertATaskFollows(101);
  }

  @Test
  @ExpectedToFail(
      value = "caller-16: a task names at most 1,000 jobs",
      withExceptions = ApiException.class)
  void andOverAThousand() {
    assertATaskFollows(1_001);
  }

  private static void assertATaskFollows(int jobs) {
    Stage stage = open();
    List<String> names = IntStream.range(0, jobs).mapToObj(i -> "part-" + i).toList();
    stage.submit(names.stream().map(name -> sleep(name, 1).build()).toList());

    stage.submit(1, sleep("merge", 1).after(names).build());
    stage.world.runForMs(5_000);

    assertThat(job(stage, "merge").succeeded()).isEqualTo(1);
  }

  @Test
  void aLaneTakesAsManyTasksAsMayWait() {
    Lanes.Node limited = new Lanes.Node(1, null, true, null, null, 100L);
    Stage stage = new Stage(4, Map.of("a", limited), peers(3, 4));

    assertThat(
            stage.send(
                IntStream.range(0, 100)
                    .mapToObj(i -> Stage.sleep("a", 1).withKey("k" + i))
                    .toList()))
        .filteredOn(answer -> answer.status() == Submission.Status.ACCEPTED)
        .size()
        .isEqualTo(100);
  }

  @Test
  void aLimitBelowItsNumberOfShardsHoldsButNeverKeepsOutWhatAFollowerAwaits() {
    Stage stage =
        new Stage(4, Map.of("a", new Lanes.Node(1, null, null, null, null, 1L)), peers(3, 4));
    List<TaskRequest> first =
        IntStream.range(0, 20)
            .mapToObj(i -> sleep("first", 1).key("f" + i).jobSize(20).hold(true).build())
            .toList();
    assertThat(stage.send(first)).filteredOn(answer -> answer.error() == null).hasSize(1);
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "first", false, null), null, reply));
    stage.world.runForMs(1_000);
    stage.submit(1, sleep("then", 1).after(List.of("first")).build());

    for (TaskRequest task : first) {
      assertThat(stage.send(List.of(task.toBuilder().hold(null).build())).getFirst().error())
          .isNull();
      stage.world.runForMs(200);
    }
    assertThat(job(stage, "then").succeeded()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "field-4: ids jump, so that none is given twice",
      withExceptions = AssertionError.class)
  void anIdIsStillASeedAfterThreeRestarts() {
    Stage stage = new Stage(256, Map.of("a", lane(1)), peers(3, 4));
    for (int restart = 0; restart < 3; restart++) {
      stage.world.machines().forEach(Machine::crash);
      stage.pool.hosts().forEach(stage.pool::start);
      stage.world.runForMs(15_000);
    }

    assertThat(stage.send(List.of(Stage.inJob("a", "late"))).getFirst().jobId())
        .isLessThan(1L << 31);
  }

  @Test
  @Tag("sweep")
  void smallItemsStartBehindOverAThousandThatWaitForALargePeer() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4), peers(1, 8, "large"));
    stage.submit(
        IntStream.range(0, 1_200)
            .mapToObj(i -> item(i).slots(8).sleepMs(600_000L).build())
            .toList());
    stage.world.runForMs(10_000);

    stage.submit(IntStream.range(1_200, 1_240).mapToObj(i -> item(i).build()).toList());
    stage.world.runForMs(10_000);

    assertThat(job(stage, "j").succeeded()).isEqualTo(40);
  }

  @Test
  void soDoThoseBehindThousandsInOneQueue() {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(3, 4), peers(1, 8, "large"));
    stage.submit(
        IntStream.range(0, 3_000)
            .mapToObj(i -> item(i).priority(0).slots(8).sleepMs(600_000L).build())
            .toList());
    stage.world.runForMs(2_000);
    stage.submit(IntStream.range(3_000, 3_040).mapToObj(i -> item(i).priority(0).build()).toList());
    stage.world.runForMs(3_000);

    assertThat(job(stage, "j").succeeded()).isEqualTo(40);
  }

  /** Its priority gives it a queue of its own. */
  private static TaskRequest.Builder item(int number) {
    return sleep("j", 10).key("j:" + number).priority(600 - number).maxRunning(10_000);
  }
}
