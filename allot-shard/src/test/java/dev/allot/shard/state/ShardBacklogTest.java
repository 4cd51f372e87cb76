package dev.allot.shard.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.lane.LaneTree;
import dev.allot.shard.MemoryLog;
import dev.allot.shard.model.Gate;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.QueueTimes;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.queue.LaneQueues;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskCache;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.store.ShardCosts;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Shape;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import dev.allot.testkit.ManualLoop;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBacklogTest {
  private final LaneTree lanes = LaneTree.of(new Lanes(Map.of("a", Lanes.Node.of(1))), 1);
  private final int lane = requireNonNull(lanes.open("a")).id();
  private final MemoryLog log = new MemoryLog();
  private final ShardBatch batch = new ShardBatch(log, () -> {});
  private final ShardState state =
      new ShardState(
          0,
          1,
          lanes,
          new TaskCache(batch),
          new ShardCosts(new ManualLoop(), () -> lanes, _ -> {}),
          new ManualLoop(),
          List.of());
  private final JobRows jobs = new JobRows(state, batch, batch::append);
  private final ShardBacklog backlog = new ShardBacklog(state, batch, jobs);
  private final Parking parking = new Parking(state, batch, jobs);
  private final LaneQueues queues = state.lanePart(lane).waiting();
  private int keys;

  @Test
  void jobsOfEqualPriorityTakeTurns() {
    IntStream.range(0, 100).forEach(_ -> accept(task("array")));
    accept(task("single"));
    accept(task("urgent").priority(1));

    assertThat(IntStream.range(0, 4).mapToObj(_ -> runNext().spec().job().name()))
        .containsExactly("urgent", "array", "single", "array");
  }

  @Test
  void theIndexAgreesWithAScanOfAllQueues() {
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 3_000; step++) {
      TaskRequest.Builder task = task("j" + random.nextInt(4)).priority(random.nextInt(3));
      TaskQueue queue = state.queueOf(accept(task.slots(1 + random.nextInt(3))));
      if (random.nextInt(8) == 0) {
        state.hold(queue, queue.holds == 0 ? 1 : -1);
      }
      for (TaskQueue other : List.copyOf(queues.all())) {
        if (other.startable() && random.nextInt(12) == 0) {
          finish(backlog.take(other), Task.State.SUCCEEDED);
        }
      }
      assertThat(queues.waitingSlots())
          .isEqualTo(
              queues.all().stream().mapToLong(q -> q.waiting() * q.key().shape().slots()).sum());
      queues.shapes().forEach(this::assertAgreesWithScan);
    }
  }

  private void assertAgreesWithScan(LaneQueues.OfShape group) {
    List<TaskQueue> alike =
        queues.all().stream().filter(q -> q.key().shape().equals(group.shape())).toList();
    List<TaskQueue> startable = alike.stream().filter(TaskQueue::startable).toList();
    assertThat(group.waitingTasks())
        .isPositive()
        .isEqualTo(alike.stream().mapToLong(TaskQueue::waiting).sum());
    assertThat(group.startableTasks())
        .isEqualTo(startable.stream().mapToLong(TaskQueue::waiting).sum());
    assertThat(group.first())
        .isEqualTo(startable.stream().min(LaneQueues.SHARE_ORDER).orElse(null));
  }

  @Test
  void aBacklogInManyJobsStaysOffTheHeapAndRunsInOrder() {
    for (int i = 0; i < 40_000; i++) {
      accept(task("job" + i / 200).stdin(i % 1_000 == 0 ? "x".repeat(100_000) : null));
      if (i % 333 == 0) {
        batch.append();
      }
      assertThat(state.cache.bytes()).isLessThanOrEqualTo(TaskCache.MAX_BYTES);
    }
    for (int i = 0; i < 40_000; i++) {
      assertThat(runNext().ref()).isEqualTo(new TaskRef(i % 200, i / 200));
      assertThat(state.cache.bytes()).isLessThanOrEqualTo(TaskCache.MAX_BYTES);
    }
    assertThat(state.cache.bytes()).isZero();
    assertThat(queues.waitingBytes()).isZero();
  }

  @Test
  void aPriorityForEachTaskCostsNoMoreAsTheyPileUp() {
    for (int priority = 0; priority < 20_000; priority++) {
      log.rowsRead = 0;
      accept(task("deadlines").priority(priority));
      runNext();
      parking.balance(state.laneParts.values());
      batch.append();
      assertThat(log.rowsRead).isLessThan(5);
    }
    List<QueueRow> rows = jobs.of(List.of(lane), "deadlines").nextPage();
    assertThat(rows).hasSizeLessThan(1_500);
    assertThat(rows.stream().mapToLong(QueueRow::succeeded).sum()).isEqualTo(20_000);
  }

  @Test
  void jobsAreCountedOnceThoughTheyAreShelvedBetweenPages() {
    for (int job = 0; job < 3_000; job++) {
      accept(task("job" + job * 7 % 2_000));
      runNext();
    }
    state.ageMs += 60_000;
    long succeeded = 0;
    for (JobRows.Cursor cursor = jobs.of(List.of(lane), null); !cursor.done(); ) {
      log.rowsRead = 0;
      succeeded += cursor.nextPage().stream().mapToLong(QueueRow::succeeded).sum();
      assertThat(log.rowsRead).isLessThan(1_100);
      backlog.shelveIdleQueues(Long.MAX_VALUE);
    }
    assertThat(succeeded).isEqualTo(3_000);
  }

  @Test
  void aLongRunOfCancelledTasksIsPassedInSteps() {
    List<TaskRef> tasks = IntStream.range(0, 10_000).mapToObj(_ -> accept(task("j"))).toList();
    TaskQueue queue = state.queueOf(tasks.getFirst());
    for (TaskRef task : tasks.subList(1, 9_999)) {
      queue.drop(task);
      finish(backlog.load(task), Task.State.CANCELLED);
      backlog.skipCancelled(queue);
    }
    batch.append();
    log.rowsRead = 0;
    assertThat(runNext().ref()).isEqualTo(tasks.getFirst());
    while (!queue.startable()) {
      assertThat(log.rowsRead).isLessThan(1_000);
      log.rowsRead = 0;
      batch.append();
      log.commit();
    }
    assertThat(runNext().ref()).isEqualTo(tasks.getLast());
    assertThat(log.rowsRead).isLessThan(1_500);
  }

  @Test
  void aLaneWaitsWithAtMost100Shapes() {
    IntStream.rangeClosed(1, 100).forEach(slots -> accept(task("j").slots(slots)));

    assertThat(admit(task("j").slots(101)).refusal()).contains("100 different sizes and needs");
    accept(task("other").slots(100));
    runNext();
    accept(task("j").slots(101));
  }

  @Test
  void waitingTasksHaveALimitInBytes() {
    QueueKey key = QueueKey.of(newTask(task("j")));
    long limit = 20_000_000L << 10;
    state.addQueue(
        new QueueRow(
            7,
            key,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            null,
            limit - 1_000,
            false,
            QueueTimes.NONE,
            null,
            Gate.UNDECIDED,
            0,
            0,
            null,
            false,
            null,
            false,
            null,
            null));
    accept(task("j").stdin("x".repeat(1_000)));

    assertThat(admit(task("j")).refusal()).contains("19531 MiB of waiting tasks");
    runNext();
    accept(task("j"));
  }

  @Test
  void queuesAreNumberedPastTheLargestInt() {
    state.nextQueue = Integer.MAX_VALUE;
    List<TaskRef> tasks = IntStream.range(0, 3).mapToObj(job -> accept(task("j" + job))).toList();

    assertThat(tasks)
        .map(task -> backlog.load(task).spec().job().name())
        .containsExactly("j0", "j1", "j2");
    assertThat(tasks)
        .map(task -> new TaskId(0, task))
        .allMatch(id -> id.equals(TaskId.parse(id.toString())));
    assertThat(tasks)
        .isSortedAccordingTo(Comparator.comparing(RowKeys::task, Arrays::compareUnsigned));
  }

  private TaskRequest.Builder task(String job) {
    return TaskRequest.builder("a").key("k" + keys++).sleepMs(1L).job(job);
  }

  private Admitted admit(TaskRequest.Builder task) {
    return backlog.admit(newTask(task), 0);
  }

  private NewTask newTask(TaskRequest.Builder task) {
    return new NewTask(
        lane,
        keys,
        TaskSpec.of(task.build()),
        1,
        0,
        List.of(),
        true,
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

  private TaskRef accept(TaskRequest.Builder task) {
    Admitted admitted = admit(task);
    assertThat(admitted.status()).isEqualTo(Submission.Status.ACCEPTED);
    return requireNonNull(admitted.task());
  }

  private OpenTask runNext() {
    TaskQueue queue = requireNonNull(requireNonNull(queues.of(Shape.PLAIN)).first());
    OpenTask peeked = requireNonNull(queue.peek());
    OpenTask task = backlog.take(queue);
    assertThat(task.ref()).isEqualTo(peeked.ref());
    finish(task, Task.State.SUCCEEDED);
    return task;
  }

  private void finish(OpenTask task, Task.State ending) {
    batch.replace(RowKeys.task(task.ref()), task.row(), TaskRow.finished(1));
    state.queueOf(task.ref()).finished(ending, 1);
    state.changed(state.queueOf(task.ref()));
  }
}
