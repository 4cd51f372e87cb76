package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.inJob;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.ShardFacts;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lane with far more waiting jobs than its shard keeps in memory. */
class ManyJobsStoriesTest {
  private static final int JOBS = Integer.getInteger("jobs", 3_000);

  private final Stage stage = new Stage(2, lanes(true), peers(3, 16));
  private int mostOpenQueues;

  ManyJobsStoriesTest() {
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof ShardFacts.Opened opened) {
              mostOpenQueues = Math.max(mostOpenQueues, opened.state().queues().size());
            }
          }
        });
  }

  @Test
  void eachRunsOnceByPriorityAndThenByAgeThoughEveryPeerRestarts() {
    send(i -> inJob("a", "job" + i).toBuilder().priority(i % 1_000 == 999 ? 1 : null).build());
    restartAll();

    assertThat(mostOpenQueues).isLessThan(1_500);
    assertThat(waitingInStatus()).isEqualTo(JOBS);
    stage.forceLanes(lanes(false));
    stage.world.runForMs(5_000 + 5L * JOBS);

    List<Integer> order =
        stage.runs(_ -> true).stream()
            .map(run -> Integer.valueOf(requireNonNull(run.request().job()).substring(3)))
            .toList();
    assertThat(order).hasSize(JOBS).doesNotHaveDuplicates();
    assertThat(order.indexOf(JOBS - 1)).isLessThan(50 + JOBS / 1_000);
    assertThat(order.indexOf(JOBS - 2)).isGreaterThan(JOBS - 700);
    assertThat(stage.jobs(null)).hasSize(JOBS).map(Job::state).containsOnly(Job.State.SUCCEEDED);
  }

  @Test
  void eachMayWaitForAJobOfItsOwnAndHaveALimit() {
    send(i -> inJob("a", "first" + i));
    send(i -> inJob("a", "then" + i).toBuilder().after(List.of("first" + i)).maxRunning(1).build());
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "first" + (JOBS - 1), reply));
    restartAll();

    assertThat(mostOpenQueues).isLessThan(1_500);
    stage.forceLanes(lanes(false));
    stage.world.runForMs(10_000 + 20L * JOBS);

    Map<String, Stage.Run> runs =
        Maps.uniqueIndex(stage.runs(_ -> true), run -> run.request().job());
    assertThat(runs).hasSize(2 * JOBS - 2);
    assertThat(IntStream.range(0, JOBS - 1))
        .allMatch(
            i ->
                requireNonNull(runs.get("then" + i)).fromMs()
                    >= requireNonNull(runs.get("first" + i)).toMs());
    assertThat(stage.jobs("then" + (JOBS - 1))).map(Job::cancelled).containsExactly(1L);
  }

  @Test
  void oneFailureCancelsThemAll() {
    stage.submit(1, inJob("a", "first"));
    send(i -> inJob("a", "job" + i).toBuilder().after(List.of("first")).build());

    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "first", reply));
    stage.world.runForMs(2_000 + JOBS);

    assertThat(stage.jobs(null)).hasSize(JOBS + 1).map(Job::state).containsOnly(Job.State.FAILED);
    assertThat(waitingInStatus()).isZero();
  }

  @Test
  void thoseOnTheDiskAreListedExplainedAndCancelled() {
    stage.submit(1, inJob("a", "first"));
    List<String> ids =
        send(
            i ->
                inJob("a", "job" + i % 2).toBuilder()
                    .priority(i)
                    .after(i % 4 == 0 ? List.of("first") : null)
                    .build());
    stage.world.runForMs(1_000);

    assertThat(listed(TaskQuery.ALL)).hasSize(JOBS + 1).containsAll(ids);
    assertThat(listed(TaskQuery.ALL.ofJob("job1"))).hasSize(JOBS / 2).doesNotHaveDuplicates();
    assertThat(stage.why(ids.get(0))).isEqualTo(Explanation.Cause.AFTER_JOB);
    assertThat(stage.why(ids.get(1))).isEqualTo(Explanation.Cause.PAUSED);
    assertThat(stage.<Task>call((api, reply) -> api.cancel(ids.get(1), reply)).state())
        .isEqualTo(Task.State.CANCELLED);
    assertThat(stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "job0", reply)))
        .map(Job::cancelled)
        .containsExactly(JOBS / 2L);
    assertThat(stage.jobs("job1")).map(Job::waiting).containsExactly(JOBS / 2L - 1);
    assertThat(waitingInStatus()).isEqualTo(JOBS / 2);
  }

  private List<String> listed(TaskQuery query) {
    List<String> ids = new ArrayList<>();
    String next = null;
    do {
      String after = next;
      TaskPage page = stage.call((api, reply) -> api.tasks(query, after, 1_000, reply));
      page.tasks().forEach(task -> ids.add(task.id()));
      next = page.next();
    } while (next != null);
    return ids;
  }

  private long waitingInStatus() {
    stage.world.runForMs(2_000);
    return requireNonNull(stage.call(PoolApi::status).lanes().getFirst().waiting());
  }

  private List<String> send(IntFunction<TaskRequest> task) {
    return Lists.partition(IntStream.range(0, JOBS).mapToObj(task).toList(), 1_000).stream()
        .flatMap(some -> stage.submit(some).stream())
        .toList();
  }

  private void restartAll() {
    stage.world.runForMs(1_000);
    stage.pool.hosts().forEach(host -> host.machine().crash());
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
  }

  private static Map<String, Lanes.Node> lanes(boolean paused) {
    return Map.of("a", new Lanes.Node(1, null, paused, 1, null));
  }
}
