package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.job;
import static dev.allot.sim.stories.PipelineStage.runsOf;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.PipelineStage.strikeEachHost;
import static dev.allot.sim.stories.PipelineStage.whyText;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.OpenPart;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.spec.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arrays that follow each other item by item. */
class AfterEachStoriesTest {

  private final Stage stage = PipelineStage.open();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("sweep")
  void eachItemFollowsItsOwnThroughFaults(boolean split) {
    array(3_000, i -> i % 100 == 7 ? failing("first") : sleep("first", i == 0 ? 300_000 : 1_000));
    List<String> ids = array(3_010, _ -> second(500));

    strikeEachHost(stage, split);
    stage.world.runForMs(30_000);

    assertThat(job(stage, "second"))
        .extracting(Job::succeeded, Job::cancelled, Job::waiting)
        .containsExactly(2_969L, 40L, 1L);
    assertThat(whyText(stage, ids.getFirst()))
        .isEqualTo("It starts once item 0 of job first in lane a has succeeded.");
    assertThat(reasonOf(ids.get(107)))
        .endsWith("item 107 of job first in lane a, which did not succeed");
    assertThat(reasonOf(ids.getLast())).contains("item 3009 of job first", "does not exist");
    Map<Long, Long> endedAtMs =
        runsOf(stage, "first").stream()
            .collect(Collectors.toMap(AfterEachStoriesTest::itemOf, Stage.Run::toMs, Math::min));
    assertThat(runsOf(stage, "second"))
        .allMatch(run -> run.fromMs() >= requireNonNull(endedAtMs.get(itemOf(run))));
  }

  @Test
  void aRerunMendsItemsOfAChainThatCameAfterTheFailures() {
    array(200, i -> i % 10 == 0 ? sleep("first", 3_000).timeLimitMs(100L) : sleep("first", 10));
    stage.world.runForMs(2_000);
    array(200, _ -> second(10));
    array(200, _ -> sleep("third", 10).afterEach("second"));
    stage.submit(1, sleep("sum", 10).after(List.of("third")).build());
    stage.world.runForMs(2_000);
    assertThat(job(stage, "third").succeeded()).isEqualTo(180);

    stage.rerun(new JobRerun("a", "first", null, null, null, null, null, null, 1_000L, true));
    stage.world.runForMs(3_000);
    assertThat(job(stage, "third.rerun-1").cancelled()).isEqualTo(20);
    stage.rerun(
        new JobRerun("a", "first.rerun-1", null, null, null, null, null, null, 5_000L, true));
    stage.world.runForMs(2_000);
    assertThat(job(stage, "second.rerun-2").waiting()).isEqualTo(20);
    stage.world.runForMs(3_000);

    assertThat(stage.jobs(null)).hasSize(12).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void anItemThatIsYetToBeSentIsWaitedFor() {
    stage.send(
        List.of(sleep("first", 10).key("first:0").build()),
        new OpenPart("a", "first", "p", null, null));
    List<String> ids = array(5_000, _ -> second(1));
    stage.world.runForMs(3_000);
    assertThat(whyText(stage, ids.getLast()))
        .contains("has been sent whole", "is still being sent");

    stage.submit(
        IntStream.range(1, 4_999)
            .mapToObj(i -> sleep("first", 1).key("first:" + i).build())
            .toList());
    stage.close("a", "first", "p");
    stage.world.runForMs(10_000);

    assertThat(job(stage, "second"))
        .extracting(Job::succeeded, Job::cancelled)
        .containsExactly(4_999L, 1L);
  }

  @Test
  void tasksThatStartOutOfOrderAreListedOnceAndCanBeCancelled() {
    array(120, i -> sleep("first", i % 4 == 3 ? 10 : 600_000).hold(i % 4 == 3 ? null : true));
    List<String> ids = array(120, _ -> second(600_000));
    stage.world.runForMs(2_000);

    List<Task> listed = new ArrayList<>();
    for (TaskPage page = page(null); ; page = page(page.next())) {
      listed.addAll(page.tasks());
      if (page.next() == null) {
        break;
      }
    }
    assertThat(listed).map(Task::id).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(listed).filteredOn(task -> task.cause() == Explanation.Cause.AFTER_JOB).hasSize(90);
    stage.<Task>call((api, reply) -> api.cancel(ids.getFirst(), reply));
    cancel(stage, "second");
    assertThat(job(stage, "second").cancelled()).isEqualTo(120);
  }

  @Test
  @Tag("sweep")
  void parkedQueuesOnBothSidesHearOfTheirItems() {
    array(6_000, i -> sleep("first", 1).priority(i).hold(true));
    array(6_000, i -> second(1).priority(i));
    stage.world.runForMs(5_000);
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "first", false, null), null, reply));
    stage.world.runForMs(20_000);

    assertThat(job(stage, "second").succeeded()).isEqualTo(6_000);
  }

  @Test
  void theItemsOfASkippedArrayAreSkipped() {
    stage.submit(1, sleep("main", 1_000).build());
    array(5, _ -> sleep("first", 10).afterFailure(List.of("main")));
    array(5, _ -> second(10));
    stage.world.runForMs(3_000);

    assertThat(job(stage, "second"))
        .extracting(Job::state, Job::skipped)
        .containsExactly(Job.State.SUCCEEDED, 5L);
  }

  @Test
  void itemsAreFoundOnBothSidesOfALanesSpread() {
    stage.submit(
        IntStream.range(0, 100)
            .mapToObj(i -> sleep("first", 1).key("first:" + i).build())
            .toList());
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, 8, null, null)));
    stage.submit(
        IntStream.range(100, 200)
            .mapToObj(i -> sleep("first", 1_000).key("first:" + i).build())
            .toList());
    array(220, _ -> second(1));
    stage.world.runForMs(5_000);

    assertThat(job(stage, "second"))
        .extracting(Job::succeeded, Job::cancelled)
        .containsExactly(200L, 20L);
  }

  @Test
  void aLaneThatIsFullOfTasksThatWaitForItemsTakesTheRestOfAnEarlierJob() {
    Stage narrow =
        new Stage(8, Map.of("a", new Lanes.Node(1.0, null, null, 1, null, 2L)), Stage.peers(4, 8));
    TaskRequest start = sleep("start", 10).jobSize(2).build();
    narrow.submit(1, start);
    narrow.world.runForMs(1_000);
    narrow.submit(List.of(sleep("first", 10).key("first:0").after(List.of("start")).build()));
    narrow.submit(List.of(second(10).key("second:0").build()));
    narrow.world.runForMs(1_000);
    narrow.submit(1, start);
    narrow.world.runForMs(1_000);

    assertThat(job(narrow, "second").succeeded()).isEqualTo(1);
  }

  @Test
  void aTaskThatIsNoItemIsRefused() {
    array(1, _ -> sleep("first", 10));

    Stage.assertFails(() -> stage.submit(1, second(10).build()), ApiError.Code.INVALID);
  }

  private TaskPage page(@Nullable String after) {
    return stage.call((api, reply) -> api.tasks(TaskQuery.ALL.ofJob("second"), after, 7, reply));
  }

  private List<String> array(int items, IntFunction<TaskRequest.Builder> task) {
    return stage.submit(
        IntStream.range(0, items)
            .mapToObj(
                i -> {
                  TaskRequest item = task.apply(i).build();
                  return item.withKey(item.job() + ":" + i);
                })
            .toList());
  }

  private static TaskRequest.Builder second(long sleepMs) {
    return sleep("second", sleepMs).afterEach("first");
  }

  private static long itemOf(Stage.Run run) {
    return requireNonNull(TaskSpec.of(run.request()).item());
  }

  private String reasonOf(String id) {
    return String.valueOf(Stage.resultOf(stage.task(id)).reason());
  }
}
