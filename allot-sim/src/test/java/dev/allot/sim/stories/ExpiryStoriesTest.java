package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.allot.api.ApiError;
import dev.allot.api.Charges;
import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Store;
import dev.allot.testkit.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Results and keys are kept for the retention, in a shard's own time. */
class ExpiryStoriesTest {
  private static final Duration KEPT = Duration.ofDays(7);
  private static final Duration MARGIN = Duration.ofMinutes(30);
  private static final TaskRequest KEYED = TaskRequest.sleep("a", "once", 10);

  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 8));
  private List<String> finished = List.of();

  @Test
  void resultsAndKeysExpireAndNothingRunsAgain() {
    String early = page(null).next();
    String id = stage.submit(List.of(KEYED)).getFirst();
    String waiting = stage.submit(1, sleep("a", 10, 0, 1, "gpu")).getFirst();
    stage.submit(200, sleep("a", 10));
    stage.world.runForMs(5_000);
    String caughtUp = page(early).next();

    stage.age(KEPT.minus(MARGIN));
    assertThat(page(early).tasks()).hasSize(201);
    assertThat(resend().status()).isEqualTo(Submission.Status.DUPLICATE);

    stage.age(MARGIN);
    restartAll();
    assertFails(() -> stage.task(id), ApiError.Code.NOT_FOUND);
    assertFails(() -> page(early), ApiError.Code.CURSOR_EXPIRED);
    assertThat(page(caughtUp).tasks()).isEmpty();
    assertThat(stage.task(waiting).state()).isEqualTo(Task.State.WAITING);
    assertThat(stage.runs(_ -> true)).hasSize(201);

    Submission anew = resend();
    stage.world.runForMs(1_000);
    assertThat(anew.status()).isEqualTo(Submission.Status.ACCEPTED);
    assertThat(page(caughtUp).tasks()).map(Task::id).containsExactly(anew.id()).doesNotContain(id);
  }

  /** {@link Stage#age} restarts the pool, which empties whatever an owner holds in memory. */
  @Test
  void anOwnerThatGoesOnRunningCountsTheLastMinutesItself() {
    String early = page(null).next();
    String id = stage.submit(List.of(KEYED)).getFirst();
    stage.world.runForMs(5_000);
    stage.age(KEPT.minusMinutes(10));

    stage.world.runForMs(Duration.ofMinutes(7).toMillis());
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(page(early).tasks()).hasSize(1);
    assertThat(resend().status()).isEqualTo(Submission.Status.DUPLICATE);

    stage.world.runForMs(Duration.ofMinutes(3).toMillis());
    assertFails(() -> stage.task(id), ApiError.Code.NOT_FOUND);
    assertFails(() -> page(early), ApiError.Code.CURSOR_EXPIRED);
    assertThat(resend().status()).isEqualTo(Submission.Status.ACCEPTED);
  }

  @Test
  void aJumpOfEveryClockExpiresNothing() {
    stage.submit(List.of(KEYED));
    stage.world.runForMs(1_000);
    stage.world.machines().forEach(machine -> machine.moveWallClockMs(2 * KEPT.toMillis()));
    stage.world.runForMs(70_000);

    assertThat(resend().status()).isEqualTo(Submission.Status.DUPLICATE);
  }

  @Test
  void anOutageAgesNothing() {
    finishUnderAShortRetention();
    stage.pool.host(2).machine().crash();
    stage.world.runForMs(300_000);
    stage.pool.start(stage.pool.host(2));

    assertKeptForTheRestOfTheRetentionOnly();
  }

  @Test
  void aSplitThatLeavesEveryOwnerAloneAgesNothing() {
    finishUnderAShortRetention();
    stage.world.machines().forEach(machine -> stage.world.network().split(List.of(machine)));
    stage.world.runForMs(300_000);
    stage.world.network().heal();

    assertKeptForTheRestOfTheRetentionOnly();
  }

  /** To a peer, a jump of its monotonic clock looks the same. */
  @Test
  void aPauseAgesNothing() {
    finishUnderAShortRetention();
    stage.world.machines().forEach(Machine::pause);
    stage.world.runForMs(KEPT.toMillis());
    stage.world.machines().forEach(Machine::resume);

    assertKeptForTheRestOfTheRetentionOnly();
  }

  @Test
  void aJumpOfEveryClockDeletesNoUsageOfAnOldPool() {
    stage.submit(40, sleep("a", 10));
    stage.world.runForMs(20_000);
    stage.age(KEPT.plus(MARGIN));
    stage.submit(40, sleep("a", 10));
    stage.world.runForMs(20_000);

    stage.world.machines().forEach(machine -> machine.moveWallClockMs(2 * KEPT.toMillis()));
    stage.world.runForMs(70_000);

    assertThat(kindsOfRows()).contains('U');
  }

  @Test
  void expiryLeavesOnlyTheJournalAndChargesInTheStore() {
    stage.submit(
        IntStream.range(0, 3_000).mapToObj(i -> Stage.inJob("a", "job" + i % 100)).toList());
    stage.world.runForMs(60_000);
    assertThat(kindsOfRows()).contains('K', 'Q', 'R', 'T', 'U', 'i');

    stage.age(KEPT.plus(MARGIN));

    assertThat(kindsOfRows()).containsOnly('B', 'C', 'J', 'N', 'O', 'S', 'g');
    assertThat(stage.jobs(null)).isEmpty();
    Charges kept =
        stage.call((api, reply) -> api.charges(null, Charges.By.LANE, 0, Long.MAX_VALUE, reply));
    assertThat(kept.rows()).map(Charges.Row::tasks).containsExactly(3_000L);
  }

  @Test
  void aShorterRetentionTakesHoldAndKeepsTheStoreFlat() {
    String early = stage.submit(1, sleep("a", 10)).getFirst();
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(Map.of("a", lane(1)), "10s"), reply));

    List<Long> rows = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      stage.submit(100, sleep("a", 10));
      stage.world.runForMs(1_000);
      rows.add(rowsOf(stage.pool.host(0).machine()).filter(row -> row.key()[2] == 'K').count());
    }

    assertThat(rows.subList(12, 40)).allMatch(count -> count >= 900 && count <= 1_200);
    assertFails(() -> stage.task(early), ApiError.Code.NOT_FOUND);
  }

  @Test
  void aQuietShardForgetsTheValuesThatItHasDeleted() {
    stage.submit(List.of(TaskRequest.sleep("a", "a-secret-key", 10)));
    stage.world.runForMs(60_000);
    assertThat(rowsHolding("a-secret-key")).isPositive();

    stage.age(KEPT.plus(MARGIN));
    stage.world.runForMs(600_000);

    assertThat(rowsHolding("a-secret-key")).isZero();
  }

  private long rowsHolding(String text) {
    return stage.world.machines().stream()
        .flatMap(ExpiryStoriesTest::rowsOf)
        .filter(row -> Bytes.indexOf(row.value(), text.getBytes(UTF_8)) >= 0)
        .count();
  }

  private static Stream<Store.Row> rowsOf(Machine machine) {
    return machine.disk().scan(new byte[] {0, 0}, new byte[] {0, 4}).stream();
  }

  private void finishUnderAShortRetention() {
    stage.<Lanes>call((api, reply) -> api.setLanes(new Lanes(Map.of("a", lane(1)), "60s"), reply));
    finished = stage.submit(40, sleep("a", 10));
    stage.world.runForMs(5_000);
  }

  private void assertKeptForTheRestOfTheRetentionOnly() {
    stage.world.runForMs(45_000);
    assertThat(finished).allMatch(id -> stage.task(id).state() == Task.State.SUCCEEDED);
    stage.world.runForMs(45_000);
    finished.forEach(id -> assertFails(() -> stage.task(id), ApiError.Code.NOT_FOUND));
  }

  private void restartAll() {
    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
  }

  /** The letter after each row's shard number. Replication's own rows have 0xff there. */
  private Set<Character> kindsOfRows() {
    return stage.world.machines().stream()
        .flatMap(ExpiryStoriesTest::rowsOf)
        .filter(row -> row.key()[2] > 0)
        .map(row -> (char) row.key()[2])
        .collect(Collectors.toSet());
  }

  private ResultPage page(@Nullable String after) {
    return stage.call((api, reply) -> api.results(null, after, 0, reply));
  }

  private Submission resend() {
    return stage
        .<List<Submission>>call((api, reply) -> api.submit(List.of(KEYED), reply))
        .getFirst();
  }
}
