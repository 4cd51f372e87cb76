package dev.allot.shard.usage;

import static dev.allot.shard.usage.ChargeTally.DAY_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.allot.api.Charges;
import dev.allot.api.Lanes;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.env.Room;
import dev.allot.lane.LaneTree;
import dev.allot.shard.MemoryLog;
import dev.allot.shard.queue.TaskCache;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.store.ShardCosts;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChargeHistoryTest {
  private static final int SMALL_JOBS_A_DAY = 150;

  private final LaneTree lanes = LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(1))), 1);
  private final int lane = requireNonNull(lanes.open("a")).id();
  private final ManualLoop loop = new ManualLoop();
  private final MemoryLog log = new MemoryLog();
  private final ShardBatch batch = new ShardBatch(log, () -> {});
  private final ShardState state =
      new ShardState(
          0,
          1,
          lanes,
          new TaskCache(batch),
          new ShardCosts(new ManualLoop(), () -> lanes, _ -> {}),
          loop,
          List.of());
  private final ChargeTally tally = new ChargeTally(state, batch, loop);
  private final ChargeHistory history = new ChargeHistory(state, batch, tally, batch::append, loop);

  @Test
  void aYearIsKeptWholeInRowsThatDoNotGrowInNumber() {
    int mostRows = 0;
    for (int day = 0; day < 800; day++) {
      passADay(day);
      mostRows =
          Math.max(
              mostRows,
              log.scan(RowKeys.charges(0, 0), RowKeys.charges(999, 0), 999, Integer.MAX_VALUE)
                  .size());
    }
    long from = ChargeHistory.firstOfMonth(800 - 366);
    long days = 800 - from;

    assertThat(mostRows).isLessThanOrEqualTo(52);
    assertThat(read(Charges.By.SUBMITTER, from, 800))
        .map(Charges.Row::submitter, Charges.Row::tasks, Charges.Row::chargedMs)
        .containsExactlyInAnyOrder(
            tuple("ann", days, 1_000 * days),
            tuple("bo", SMALL_JOBS_A_DAY * days, 10 * SMALL_JOBS_A_DAY * days));
    List<Charges.Row> byJob = read(Charges.By.JOB, from, 800);
    assertThat(byJob)
        .hasSizeLessThanOrEqualTo(52 * LaneCharges.MAX_JOBS)
        .contains(new Charges.Row("a", "nightly", null, days, 1_000 * days, 0));
    assertThat(byJob.stream().mapToLong(Charges.Row::tasks).sum())
        .isEqualTo((SMALL_JOBS_A_DAY + 1) * days);
    long oldestApart = 800 - ChargeHistory.DAYS_APART;
    assertThat(read(Charges.By.LANE, oldestApart, oldestApart + 1))
        .map(Charges.Row::tasks)
        .containsExactly(SMALL_JOBS_A_DAY + 1L);
  }

  @Test
  void aWrongDateNeitherDeletesNorMergesTheChargesOfAnOldShard() {
    IntStream.range(0, 450).forEach(this::passADay);
    List<Charges.Row> year = read(Charges.By.LANE, ChargeHistory.firstOfMonth(450 - 330), 450);
    List<Charges.Row> yesterday = read(Charges.By.LANE, 449, 450);

    loop.runForMs(730 * DAY_MS);
    state.ageMs += DAY_MS;
    sweep();

    assertThat(read(Charges.By.LANE, ChargeHistory.firstOfMonth(450 - 330), 450)).isEqualTo(year);
    assertThat(read(Charges.By.LANE, 449, 450)).isNotEmpty().isEqualTo(yesterday);
  }

  @Test
  void aFullDiskLeavesNoChargeOut() {
    record(List.of(task("j", "ann", 100)));
    tally.recorded(state.nextBlock++, Map.of(lane, List.of(task("j", "ann", 10))));
    log.room = Room.SCARCE;

    assertThat(read(Charges.By.LANE, 0, 1)).map(Charges.Row::chargedMs).containsExactly(110L);
  }

  @Test
  void aShardThatPurgesADeadLaneStillCountsTheOthers() {
    batch.withhold(true);
    record(List.of(task("j", "ann", 100)));

    assertThat(read(Charges.By.LANE, 0, 1)).map(Charges.Row::chargedMs).containsExactly(100L);
  }

  @Test
  void aLongJobThatComesInSmallPartsGetsAnEntryInAFullRow() {
    record(
        IntStream.range(0, LaneCharges.MAX_JOBS)
            .mapToObj(job -> task("early" + job, "bo", 1_000))
            .toList());
    for (int part = 0; part < 500; part++) {
      record(List.of(task("long", "ann", 100)));
    }

    assertThat(read(Charges.By.JOB, 0, 1))
        .contains(new Charges.Row("a", "long", null, 500, 50_000, 0));
  }

  @Test
  void aNewLaneOfTheSameNameDoesNotSeeADeadOnesCharges() {
    LaneCharges dead = new LaneCharges(lane, "a", List.of(77L), List.of(), null);

    assertThat(dead.within(lanes, "a")).isFalse();
    assertThat(dead.within(lanes, "")).isTrue();
    assertThat(dead.pathIn(lanes)).isEqualTo("a~77");
    assertThat(
            new LaneCharges(9, "a/x", List.of(lanes.get(lane).serial(), 77L), List.of(), null)
                .within(lanes, "a"))
        .isTrue();
  }

  private void passADay(int day) {
    List<Task> tasks = new ArrayList<>(List.of(task("nightly", "ann", 1_000)));
    IntStream.range(0, SMALL_JOBS_A_DAY).forEach(job -> tasks.add(task(day + "-" + job, "bo", 10)));
    record(tasks);
    loop.runForMs(DAY_MS);
    state.ageMs += DAY_MS;
    sweep();
  }

  private void sweep() {
    for (int tick = 0; tick < 10; tick++) {
      history.sweep();
      batch.append();
    }
  }

  private void record(List<Task> tasks) {
    tally.recorded(state.nextBlock++, Map.of(lane, tasks));
    tally.store();
    batch.append();
  }

  private Task task(String job, String submitter, long chargedMs) {
    var result = new Result(0, "", null, 1, null, loop.wallMs(), chargedMs, null);
    return new Task(
        "",
        null,
        "a",
        Task.State.SUCCEEDED,
        0,
        1,
        result,
        job,
        null,
        null,
        null,
        null,
        null,
        submitter,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  private List<Charges.Row> read(Charges.By by, long fromDay, long toDay) {
    List<Charges.Row> rows = new ArrayList<>();
    history.read(new ChargeHistory.Query("", by, fromDay, toDay), rows::addAll);
    loop.runForMs(1);
    batch.append();
    log.commit();
    return rows;
  }
}
