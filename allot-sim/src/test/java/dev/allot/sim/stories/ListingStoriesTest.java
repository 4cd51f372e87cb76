package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.ApiError;
import dev.allot.api.Attempt;
import dev.allot.api.Charges;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.TaskId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What users see of their tasks, jobs and charges. */
class ListingStoriesTest {
  private static final long LONG_MS = 3_600_000;

  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(5, 2));

  @Test
  void anArrayIsListedInOrderWithItsHostsAndWhyItWaits() {
    array("a", "big", 700, LONG_MS);
    stage.submit(1, Stage.sleep("b", 1, 0, 1, "rare"));
    stage.world.runForMs(5_000);

    List<Task> listed = list(TaskQuery.ALL.ofJob("big"), 64);

    assertThat(listed).map(Task::item).isEqualTo(LongStream.range(0, 700).boxed().toList());
    List<Task> running = list(inState(Task.State.RUNNING), 3);
    assertThat(running).isNotEmpty().hasSize((int) stage.jobs("big").getFirst().running());
    assertThat(running)
        .allMatch(
            task -> task.startedAtMs() != null && task.speed() != null && task.cause() == null);
    assertThat(listed)
        .filteredOn(task -> task.state() == Task.State.WAITING)
        .allSatisfy(task -> assertThat(task.cause()).isNotNull());
    assertThat(listed.getLast().cause()).isEqualTo(stage.why(listed.getLast().id()));
    assertThat(list(TaskQuery.ALL.inLane("b"), 10))
        .map(Task::cause)
        .containsExactly(Explanation.Cause.NO_ELIGIBLE_PEER);
    String host = requireNonNull(running.getFirst().host());
    assertThat(list(TaskQuery.ALL.onHost(host), 10))
        .map(Task::id)
        .containsExactlyInAnyOrderElementsOf(
            running.stream().filter(task -> host.equals(task.host())).map(Task::id).toList());
  }

  @Test
  void tasksAreChosenByTagAndByWhenTheyFinished() {
    TaskRequest tagged = Stage.sleep("a", 1).toBuilder().tags(Map.of("by", "a=b")).build();
    List<String> early = stage.submit(20, tagged);
    stage.world.runForMs(120_000);
    List<String> late = new ArrayList<>(stage.submit(20, tagged));
    late.addAll(stage.submit(1, tagged.toBuilder().needs(List.of("rare")).build()));
    stage.submit(List.of(Stage.sleep("a", 1), Stage.sleep("a", 1, 0, 1, "rare")));
    stage.world.runForMs(5_000);

    TaskQuery query = TaskQuery.ALL.withTag("by", "a=b");
    long sinceMs = stage.task(early.getFirst()).acceptedAtMs() + 100_000;
    assertThat(list(query, 7)).hasSize(early.size() + late.size());
    assertThat(list(query.finishedSince(sinceMs), 7))
        .map(Task::id)
        .containsExactlyInAnyOrderElementsOf(late);
  }

  @Test
  void jobsOnDifferentShardsAreListedOldestFirstAcrossPages() {
    List<String> ids = new ArrayList<>();
    for (String lane : List.of("b", "a", "b", "a")) {
      String job = "job-" + ids.size();
      ids.addAll(array(lane, job, 150, LONG_MS));
      stage.world.runForMs(1_000);
    }

    assertThat(list(TaskQuery.ALL, 37)).map(Task::id).isEqualTo(ids);
  }

  @Test
  void noTaskIsMissedWhileAJobRunsAndAnOwnerDies() {
    List<String> ids = array("a", "busy", 1_500, 100);
    List<Task> seen = new ArrayList<>();
    TaskPage page = page(TaskQuery.ALL, null, 40);
    for (int pages = 1; page.next() != null; pages++) {
      seen.addAll(page.tasks());
      stage.world.runForMs(700);
      if (pages == 5) {
        ownerOf(ids).machine().powerOff();
        stage.world.runForMs(15_000);
      }
      page = page(TaskQuery.ALL, page.next(), 40);
    }
    seen.addAll(page.tasks());

    assertThat(seen.stream().map(Task::id).distinct()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(seen.stream().filter(task -> task.result() != null).map(Task::id))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void aRareStateIsFoundAmongManyAndTasksCancelledInPlaceDoNotWait() {
    List<String> ids = array("a", "many", 6_000, 1);
    String last = ids.getLast();
    stage.<Task>call((api, reply) -> api.cancel(last, reply));
    assertThat(list(inState(Task.State.WAITING), 1_000))
        .isNotEmpty()
        .map(Task::id)
        .doesNotContain(last);
    stage.world.runForMs(60_000);

    assertThat(list(inState(Task.State.CANCELLED), 10)).map(Task::id).containsExactly(last);
    assertThat(list(inState(Task.State.FAILED), 10)).isEmpty();
    assertThat(list(TaskQuery.ALL, 1_000))
        .map(Task::id)
        .hasSize(ids.size())
        .doesNotHaveDuplicates();
    assertThat(list(TaskQuery.ALL.withKey("many:17"), 10))
        .map(Task::id)
        .containsExactly(ids.get(17));
  }

  @Test
  void aJobIsFoundAmongTheResultsOfManyLanes() {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, 200).forEach(lane -> lanes.put("l" + lane, lane(1)));
    Stage wide = new Stage(1, lanes, peers(3, 64));
    List<String> ids =
        Stream.of("l0", "l99")
            .map(lane -> wide.submit(List.of(item(lane, "rare", 0, 1))).getFirst())
            .toList();
    wide.world.runForMs(5_000);
    lanes.keySet().forEach(lane -> wide.submit(20, Stage.inJob(lane, "common")));
    wide.world.runForMs(60_000);

    TaskPage page =
        wide.call((api, reply) -> api.tasks(TaskQuery.ALL.ofJob("rare"), null, 10, reply));

    assertThat(page.tasks()).map(Task::id).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(page.next()).isNull();
  }

  @Test
  void aTeamSeesOnlyItsOwnAndItsTasksBearItsTokensName() {
    stage.addToken(new Token("bea", "b", null));
    List<String> others = array("a", "same", 30, 1);
    TaskRequest own = item("b", "same", 0, 1);
    this.<List<Submission>>asBea((api, reply) -> api.submit(List.of(own), reply));
    stage.world.runForMs(5_000);

    for (TaskQuery query : List.of(TaskQuery.ALL, TaskQuery.ALL.withKey("same:0"))) {
      assertThat(this.<TaskPage>asBea((api, reply) -> api.tasks(query, null, 100, reply)).tasks())
          .map(Task::lane, Task::submitter, Task::command)
          .containsExactly(tuple("b", "bea", "(sleep 1ms)"));
    }
    String adminsCursor = page(TaskQuery.ALL, null, 1).next();
    assertThat(
            this.<TaskPage>asBea((api, reply) -> api.tasks(TaskQuery.ALL, adminsCursor, 100, reply))
                .tasks())
        .map(Task::id)
        .doesNotContainAnyElementsOf(others);
    Stage.assertFails(
        () ->
            this.<TaskPage>asBea(
                (api, reply) -> api.tasks(TaskQuery.ALL.inLane("a"), null, 1, reply)),
        ApiError.Code.FORBIDDEN);
    assertThat(
            this.<Charges>asBea(
                    (api, reply) ->
                        api.charges(null, Charges.By.SUBMITTER, 0, Long.MAX_VALUE, reply))
                .rows())
        .map(Charges.Row::lane, Charges.Row::submitter, Charges.Row::tasks)
        .containsExactly(tuple("b", "bea", 1L));
    // Who sends a key again is no part of what makes it the same task.
    assertThat(stage.<List<Submission>>call((api, reply) -> api.submit(List.of(own), reply)))
        .map(Submission::status)
        .containsExactly(Submission.Status.DUPLICATE);
  }

  @Test
  void aCursorThatIsNoneIsRefused() {
    for (String cursor : List.of("", "%", "9g", "AAAA", "gaFiOTn2", "gaFhMPY")) {
      Stage.assertFails(() -> page(TaskQuery.ALL, cursor, 1), ApiError.Code.INVALID);
    }
  }

  @Test
  void aTaskTellsHowItsLastTenAttemptsEnded() {
    TaskRequest failing =
        TaskRequest.builder("a").command(List.of("false", "it's", "")).retries(12).build();
    String id = stage.submit(1, failing).getFirst();
    stage.world.runForMs(400_000);

    Task task = stage.task(id);
    assertThat(task.command()).isEqualTo("false 'it'\\''s' ''");
    assertThat(resultOf(task).attempt()).isEqualTo(13);
    assertThat(task.earlierAttempts())
        .map(Attempt::attempt)
        .containsExactly(3, 4, 5, 6, 7, 8, 9, 10, 11, 12);
    assertThat(task.earlierAttempts())
        .allMatch(end -> end.host() != null && Integer.valueOf(1).equals(end.exitCode()));
  }

  @Test
  void aPeerThatDiesIsNamedAndItsOutputIsSaidToBeLost() {
    stage.submit(5, TaskRequest.builder("a").sleepMs(LONG_MS).atMostOnce(true).build());
    stage.submit(5, Stage.sleep("a", LONG_MS));
    stage.world.runForMs(5_000);
    Map<String, String> hostBefore =
        list(TaskQuery.ALL, 100).stream()
            .collect(Collectors.toMap(Task::id, task -> requireNonNull(task.host())));
    stage.pool.host(3).machine().powerOff();
    stage.world.runForMs(30_000);
    stage.pool.host(4).machine().powerOff();
    stage.world.runForMs(30_000);

    List<Task> tasks = list(TaskQuery.ALL, 100);
    assertThat(tasks)
        .filteredOn(task -> task.state() == Task.State.LOST)
        .isNotEmpty()
        .allSatisfy(
            task -> {
              assertThat(resultOf(task).outputLost()).isTrue();
              assertThat(resultOf(task).host()).isEqualTo(hostBefore.get(task.id()));
              OutputQuery query = OutputQuery.of(null, Output.Stream.STDOUT, 0);
              Stage.assertFails(
                  () -> stage.<Output>call((api, reply) -> api.output(task.id(), query, reply)),
                  ApiError.Code.NOT_FOUND);
            });
    assertThat(tasks)
        .filteredOn(task -> task.earlierAttempts() != null)
        .isNotEmpty()
        .allSatisfy(
            task ->
                assertThat(task.earlierAttempts())
                    .first()
                    .extracting(Attempt::host, Attempt::reason)
                    .containsExactly(hostBefore.get(task.id()), "its peer was removed"));
  }

  @Test
  void aJobSaysWhenItWillFinish() {
    array("a", "timed", 200, 10_000);
    stage.world.runForMs(5_000);
    assertThat(stage.jobs("timed").getFirst().expectedFinishAtMs()).isNull();

    List<Long> guesses = new ArrayList<>();
    for (long pauseMs : List.of(10_000L, 80_000L, 80_000L)) {
      stage.world.runForMs(pauseMs);
      guesses.add(requireNonNull(stage.jobs("timed").getFirst().expectedFinishAtMs()));
    }
    stage.world.runForMs(120_000);

    Job ended = stage.jobs("timed").getFirst();
    assertThat(ended.expectedFinishAtMs()).isNull();
    assertThat(ended.chargedMs()).isEqualTo(stage.call(PoolApi::ledger).spentMs());
    assertThat(guesses)
        .allSatisfy(
            guess ->
                assertThat(guess).isCloseTo(requireNonNull(ended.finishedAtMs()), within(12_000L)));
  }

  @Test
  void chargesAreCountedOnceThoughTheirOwnerDiesBeforeItStoresThem() {
    List<String> ids = array("a", "first", 300, 200);
    array("a", "second", 100, 100);
    stage.world.runForMs(4_000);
    ownerOf(ids).machine().powerOff();
    stage.world.runForMs(40_000);

    Charges charges =
        stage.call((api, reply) -> api.charges(null, Charges.By.JOB, 0, Long.MAX_VALUE, reply));

    assertThat(charges.rows())
        .map(Charges.Row::job, Charges.Row::tasks)
        .containsExactly(tuple("first", 300L), tuple("second", 100L));
    assertThat(charges.rows().stream().mapToLong(Charges.Row::chargedMs).sum())
        .isEqualTo(stage.call(PoolApi::ledger).spentMs());
  }

  /** One that holds some of these tasks, and is not the peer that the story asks. */
  private SimulatedHost ownerOf(List<String> ids) {
    Set<PeerId> owners =
        ids.stream()
            .map(id -> stage.view().shards().set(requireNonNull(TaskId.parse(id)).shard()).owner())
            .collect(Collectors.toSet());
    return stage.pool.hosts().stream()
        .skip(1)
        .filter(host -> owners.contains(requireNonNull(host.peer()).id()))
        .findFirst()
        .orElseThrow();
  }

  private <T> T asBea(BiConsumer<PoolApi, Reply<T>> call) {
    return stage.call(
        (api, reply) ->
            api.forTeam("bea", Reply.of(team -> call.accept(team, reply), reply::fail)));
  }

  private static TaskQuery inState(Task.State state) {
    return TaskQuery.ALL.inStates(Set.of(state));
  }

  private static TaskRequest item(String lane, String job, int item, long sleepMs) {
    return TaskRequest.builder(lane).job(job).key(job + ":" + item).sleepMs(sleepMs).build();
  }

  private List<String> array(String lane, String job, int size, long sleepMs) {
    return stage.submit(
        IntStream.range(0, size).mapToObj(i -> item(lane, job, i, sleepMs)).toList());
  }

  private List<Task> list(TaskQuery query, int limit) {
    TaskPage page = page(query, null, limit);
    List<Task> tasks = new ArrayList<>(page.tasks());
    while (page.next() != null) {
      page = page(query, page.next(), limit);
      tasks.addAll(page.tasks());
    }
    return tasks;
  }

  private TaskPage page(TaskQuery query, @Nullable String after, int limit) {
    TaskPage page = stage.call((api, reply) -> api.tasks(query, after, limit, reply));
    assertThat(page.tasks()).hasSizeLessThanOrEqualTo(limit);
    assertThat(page.unreachableShards()).isNull();
    return page;
  }
}
