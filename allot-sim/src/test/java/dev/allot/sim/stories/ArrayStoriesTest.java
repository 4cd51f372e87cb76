package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.allot.api.ApiError;
import dev.allot.api.ArrayIndexes;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.JoinedWords;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.spec.TaskSpec;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An array travels as a range, and what its elements have in common is stored once. */
class ArrayStoriesTest {
  private static final String SCRIPT = "#!/bin/sh\n# " + "x".repeat(20_000);
  private static final Map<String, String> VARIABLES = Map.of("A", "a".repeat(4_000), "B", "b");
  private static final TaskRequest TASK =
      TaskRequest.builder("a")
          .job("j")
          .key("j")
          .script(SCRIPT)
          .command(List.of("word"))
          .env(VARIABLES)
          .tags(Map.of("user", "ann"))
          .hold(true)
          .build();
  private static final List<String> FILES =
      IntStream.range(0, 1_000)
          .mapToObj("samples/of/a/long/night/lane-01/read-%09d.fq"::formatted)
          .toList();

  /** Elements share no hosts. */
  private static final TaskRequest WIDE =
      TASK.toBuilder()
          .excludeHosts(IntStream.range(0, 256).mapToObj(i -> "h".repeat(150) + i).toList())
          .build();

  private static final TaskQuery WAITING =
      TaskQuery.ALL.inStates(Set.of(Task.State.WAITING)).folding(true);

  private final Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(3, 8));

  @Test
  void eachElementRunsWholeAfterARestartAndTheCommonPartThenGoes() {
    assertThat(send(TASK, "1-300").status()).isEqualTo(Submission.Status.ACCEPTED);
    assertThat(storedBytes("54", "6d")).isLessThan(20 * SCRIPT.length());
    restartAll();
    release();
    stage.world.runForMs(60_000);

    assertThat(stage.runs(_ -> true))
        .map(Stage.Run::request)
        .allMatch(task -> SCRIPT.equals(task.script()) && VARIABLES.equals(task.env()))
        .map(task -> task.key() + " " + task.command())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 300)
                .mapToObj(i -> "j:%d [%d, word]".formatted(i, i))
                .toList());
    assertThat(storedBytes("6d", "6f")).isZero();
  }

  @Test
  void cancelledElementsTakeLittleRoomAndAreReadAndRerunWhole() {
    send(TASK, "1-1000");
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));

    assertThat(storedBytes("52")).isLessThan(100 * SCRIPT.length());
    assertThat(storedBytes("6d", "6f")).isZero();
    ResultPage feed = stage.call((api, reply) -> api.results(null, null, 0, reply));
    assertThat(feed.tasks())
        .as("a page is bounded by what its reader gets")
        .hasSizeBetween(1, 200)
        .allMatch(
            task -> task.tags().equals(TASK.tags()) && task.request().tags().equals(TASK.tags()));

    stage.rerun("a", "j");
    stage.world.runForMs(200_000);
    assertThat(stage.runs(_ -> true))
        .map(Stage.Run::request)
        .allMatch(task -> SCRIPT.equals(task.script()) && VARIABLES.equals(task.env()))
        .map(task -> task.command().getFirst())
        .hasSize(1_000)
        .doesNotHaveDuplicates();
  }

  @Test
  void anArrayIsSafeToSendAgainAndAnotherUnderItsKeysIsAConflict() {
    send(TASK, "1-50");

    assertThat(send(TASK, "1-100:1").error()).isNull();
    assertThat(stage.jobs("j")).map(Job::waiting).containsExactly(100L);
    assertThat(send(TASK.toBuilder().script("#!/bin/sh").build(), "100").status())
        .isEqualTo(Submission.Status.CONFLICT);
  }

  @Test
  void anArrayInConflictStoresNothing() {
    send(TASK, "1-3");

    Submission answer = send(TASK.toBuilder().script("#!/bin/sh").build(), "1-6");

    assertThat(answer.status()).isEqualTo(Submission.Status.CONFLICT);
    assertThat(stage.jobs("j")).map(Job::waiting).containsExactly(3L);
    assertThat(stage.jobs("j")).map(Job::missing).containsExactly(0L);
  }

  @Test
  void anArrayThatIsPartlyStoredIsNotCalledRefused() {
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, 4, null, 100L)));

    assertThat(send(TASK, "1-1000").status()).isEqualTo(Submission.Status.UNKNOWN);
    assertThat(send(TASK, "2000-2100").status()).isEqualTo(Submission.Status.REFUSED);
  }

  @Test
  void aLaneTakesNoMoreElementsThanItHasRoomToCancel() {
    // Such a lane may have 1 GiB of waiting tasks.
    stage.forceLanes(Map.of("a", new Lanes.Node(1, null, null, 4, null, 1_000_000L)));
    TaskRequest large = TASK.toBuilder().script("#!/bin/sh\n#" + "x".repeat(240_000)).build();

    send(large, "1-10000");
    Submission more = send(large, "10001-20000");

    assertThat(more.error())
        .isNotNull()
        .extracting(ApiError::code)
        .isEqualTo(ApiError.Code.LANE_FULL);
    assertThat(stage.jobs("j").getFirst().waiting()).isBetween(8_000L, 12_000L);
  }

  @Test
  void manyArraysAtOnceTakeTurnsAndAllAreStored() {
    List<Submission> answers = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      TaskRequest task = TASK.toBuilder().job("j" + i).key("j" + i).env(null).build();
      var batch = new TaskBatch(List.of(task), null, "1-8000");
      stage
          .pool
          .host(0)
          .<List<Submission>>call(
              (api, reply) -> api.submit(batch, null, reply), Reply.of(answers::addAll, _ -> {}));
    }

    assertThat(stage.world.runUntil(() -> answers.size() == 5, 60_000)).isTrue();
    assertThat(stage.jobs(null)).hasSize(5).allMatch(job -> job.waiting() == 8_000);
  }

  @Test
  void manyArgumentsAreStoredOnceAndReachEachElementAndItsRerun() {
    send(TASK.toBuilder().command(FILES).build(), "1-300");
    assertThat(storedBytes("54", "6d")).as("each would take 50 KB").isLessThan(1 << 20);
    restartAll();
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));
    assertThat(storedBytes("52")).isLessThan(4 << 20);

    stage.rerun("a", "j");
    stage.world.runForMs(60_000);

    assertThat(stage.runs(_ -> true))
        .map(run -> run.request().command())
        .allMatch(words -> words.subList(1, words.size()).equals(FILES))
        .map(List::getFirst)
        .hasSize(300)
        .doesNotHaveDuplicates();
  }

  @Test
  void aBriefListingOfTheirResultsLeavesTheArgumentsOut() {
    send(TASK.toBuilder().command(FILES).build(), "1-300");
    stage.<List<Job>>call((api, reply) -> api.cancelJob("a", "j", reply));

    TaskPage page =
        stage.call((api, reply) -> api.tasks(TaskQuery.ALL.briefly(true), null, 1_000, reply));

    assertThat(page.tasks()).map(Task::request).hasSize(300).containsOnlyNulls();
  }

  @Test
  void elementsShareTheirArgumentsOnTheHeapToo() {
    List<String> packed = TASK.toBuilder().command(FILES).build().command();
    List<List<String>> commands =
        Stream.of("1", "2")
            .map(
                index ->
                    TaskSpec.of(
                            TASK.toBuilder()
                                .command(new JoinedWords(List.of(index), packed))
                                .build())
                        .process()
                        .command())
            .toList();

    assertThat(JoinedWords.commonEnd(commands.getFirst(), commands.getLast())).isSameAs(packed);
  }

  @Test
  void anArrayThatExpandsTooFarIsRefusedAtOnce() {
    assertThatThrownBy(() -> send(WIDE, "1-10000")).hasMessageContaining("may take 256");
    assertThat(stage.jobs(null)).isEmpty();
  }

  @Test
  void anArrayOfSeveralWindowsIsStoredWhole() {
    assertThat(send(WIDE, "1-1000").status()).isEqualTo(Submission.Status.ACCEPTED);
    assertThat(stage.jobs("j")).map(Job::waiting).containsExactly(1_000L);
  }

  @Test
  void aBadArrayIsInvalid() {
    for (String array : List.of("", "5-1", "x", "1-10001", "1000000")) {
      Stage.assertFails(() -> send(TASK, array), ApiError.Code.INVALID);
    }
    Stage.assertFails(() -> send(TASK.withKey(null), "1"), ApiError.Code.INVALID);
    assertThatThrownBy(() -> send(TASK.withKey("k".repeat(198)), "1-10"))
        .hasMessageContaining("tasks[0].key");
    assertThat(stage.jobs(null)).isEmpty();
  }

  /**
   * Elements start, are cancelled in their places, and get twins with other tags, between restarts.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFoldedListingHasJustTheItemsThatWait(int seed) {
    Random random = new Random(seed);
    TaskRequest small = TASK.toBuilder().script("#!/bin/sh\n#" + "x".repeat(300)).env(null).build();
    send(small, "1-1500");
    assertThat(page(WAITING).folded().values()).containsExactly("1-1500");
    release();
    for (int round = 0; round < 12; round++) {
      stage.forceLanes(Map.of("a", Stage.lane(1)));
      stage.world.runForMs(random.nextInt(1_500));
      stage.forceLanes(Map.of("a", new Lanes.Node(1, null, true, 4, null)));
      stage.world.runForMs(2_000);
      switch (random.nextInt(4)) {
        case 0 -> restartAll();
        case 1 ->
            send(
                small.toBuilder().tags(Map.of("user", "bob")).build(),
                "%d-%d:3".formatted(2_000 + 100 * round, 2_050 + 100 * round));
        default ->
            page(WAITING.folding(false)).tasks().stream()
                .filter(_ -> random.nextInt(30) == 0)
                .forEach(task -> stage.<Task>call((api, reply) -> api.cancel(task.id(), reply)));
      }
      assertThat(items(WAITING)).isEqualTo(items(WAITING.folding(false)));
    }
  }

  private List<String> items(TaskQuery query) {
    List<String> items = new ArrayList<>();
    String next = null;
    do {
      String after = next;
      TaskPage page =
          stage.call((api, reply) -> api.tasks(query, after, query.folds() ? 3 : 1_000, reply));
      for (Task task : page.tasks()) {
        String own = String.valueOf(task.item());
        ArrayIndexes.parse(page.folded() == null ? own : page.folded().getOrDefault(task.id(), own))
            .forEach(item -> items.add(task.tags() + " " + item));
      }
      next = page.next();
    } while (next != null);
    return items.stream().sorted().toList();
  }

  private TaskPage page(TaskQuery query) {
    return stage.call((api, reply) -> api.tasks(query, null, 200, reply));
  }

  private Submission send(TaskRequest task, String array) {
    var batch = new TaskBatch(List.of(task), null, array);
    return Iterables.getOnlyElement(
        stage.<List<Submission>>call((api, reply) -> api.submit(batch, null, reply)));
  }

  private void release() {
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "j", false, null), null, reply));
  }

  private void restartAll() {
    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
  }

  /** On one disk, of the rows whose kinds are given in hex. */
  private int storedBytes(String... kinds) {
    stage.world.runForMs(1_000);
    Machine machine = stage.pool.host(2).machine();
    machine.crash();
    DiskImage disk = DiskImage.of(machine);
    stage.pool.start(stage.pool.host(2));
    stage.world.runForMs(30_000);
    return disk.rows().entrySet().stream()
        .filter(row -> List.of(kinds).contains(row.getKey().substring(4, 6)))
        .mapToInt(row -> row.getValue().length)
        .sum();
  }
}
