package dev.allot.shard.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Attempt;
import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import dev.allot.shard.MemoryLog;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.TaskCache;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.store.ShardCosts;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import dev.allot.testkit.ManualLoop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
  private static final int CLAIMS = 8_000;

  private final LaneTree lanes = LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(1))), 1);
  private final MemoryLog log = new MemoryLog();
  private final ShardBatch batch = new ShardBatch(log, () -> {});
  private final Journal journal = new Journal(batch);
  private final ShardState state = stateFrom(journal);

  @Test
  void anyNumberOfClaimsIsStoredInSmallBatchesAndAllOrNothing() {
    state.addQueue(emptyQueue(0));
    failEveryTask("first");
    journal.write(state);
    batch.append();
    Map<TaskRef, Claim> first = Map.copyOf(state.claims);

    failEveryTask("second");
    journal.write(state);
    assertThat(reopened().claims).as("before the last batch").isEqualTo(first);
    batch.append();
    assertThat(reopened().claims).isEqualTo(state.claims);
    assertThat(log.largestBatchBytes).isLessThan(4 << 20);

    first.keySet().stream().skip(1).forEach(task -> state.setClaim(task, null));
    journal.write(state);
    batch.append();
    assertThat(reopened().claims).hasSize(1).isEqualTo(state.claims);

    Journal nextTerm = new Journal(batch);
    nextTerm.write(stateFrom(nextTerm));
    batch.append();
    assertThat(reopened().claims).as("after a small snapshot").isEqualTo(state.claims);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aSnapshotGoesOnBesideChangesAndEveryBatchLeavesAWholeState(int level) {
    Random random = new Random(level);
    Journal writer = journal;
    ShardState live = state;
    for (int step = 0; step < 150; step++) {
      live.level = level;
      for (int change = 0; change < (step == 0 ? 3_000 : 200); change++) {
        TaskRef task = new TaskRef(random.nextInt(1_500), 0);
        TaskQueue queue = live.queues.get(task.queue());
        if (queue == null) {
          live.addQueue(emptyQueue(task.queue()));
        } else if (random.nextInt(4) > 0) {
          live.setClaim(task, Claim.first(task).waitingSince(random.nextInt(1_000), null));
        } else if (live.claims.containsKey(task)) {
          live.setClaim(task, null);
        } else {
          live.removeQueue(queue);
        }
      }
      writer.write(live);
      batch.append();

      ShardState read = reopened();
      assertThat(read.claims).isEqualTo(live.claims);
      assertThat(Set.copyOf(read.snapshot(0).queues()))
          .isEqualTo(Set.copyOf(live.snapshot(0).queues()));
      if (step % 50 == 1) {
        writer = new Journal(batch);
        live = stateFrom(writer);
      }
    }
    assertThat(new Journal(batch).records()).hasSizeLessThan(49);
  }

  private QueueRow emptyQueue(long id) {
    int lane = requireNonNull(lanes.open("a")).id();
    return QueueRow.empty(
        id,
        new QueueKey(
            lane,
            "",
            0,
            Shape.PLAIN,
            List.of(),
            0,
            List.of(),
            List.of(),
            0,
            null,
            0,
            null,
            null,
            null));
  }

  private void failEveryTask(String reason) {
    List<Attempt> ends =
        Collections.nCopies(10, new Attempt(1, "host", 1L, 2L, 1, reason.repeat(30)));
    for (int index = 0; index < CLAIMS; index++) {
      TaskRef task = new TaskRef(0, index);
      state.setClaim(
          task,
          new Claim(
              task, 0, null, List.of(), 10, 0, 0, 0, 0, false, 0, null, ends, false, 0, 0, null,
              null, null));
    }
  }

  private ShardState reopened() {
    return stateFrom(new Journal(new ShardBatch(log, () -> {})));
  }

  private ShardState stateFrom(Journal read) {
    var restored =
        new ShardState(
            0,
            1,
            lanes,
            new TaskCache(batch),
            new ShardCosts(new ManualLoop(), () -> lanes, _ -> {}),
            new ManualLoop(),
            read.records());
    while (!read.restoreSome(restored)) {}
    return restored;
  }
}
