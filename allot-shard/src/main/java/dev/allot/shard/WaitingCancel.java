package dev.allot.shard;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.allot.env.Room;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the tasks of a job that wait, in steps, to cancel them and no others. It stores
 * nothing of its own, so its caller repeats it if the shard moves.
 */
final class WaitingCancel {
  private static final int TASKS_PER_STEP = 200;
  private static final int BYTES_PER_STEP = 512 << 10;

  private final ShardState state;
  private final ShardBatch batch;
  private final Parking parking;
  private final JobRef name;
  private final ToIntFunction<TaskRef> cancel;
  private final Consumer<Boolean> then;
  private List<TaskQueue> held = List.of();
  private Iterator<TaskRef> tasks;
  private @Nullable Long nextQueue;

  /**
   * @param only null for all the job's tasks
   * @param cancel cancels a task if it waits, and answers with about the bytes that this took
   * @param then is told whether it got to the end, which a full disk prevents
   */
  WaitingCancel(
      ShardState state,
      ShardBatch batch,
      Parking parking,
      JobRef name,
      @Nullable List<TaskRef> only,
      ToIntFunction<TaskRef> cancel,
      Consumer<Boolean> then) {
    this.state = state;
    this.batch = batch;
    this.parking = parking;
    this.name = name;
    this.cancel = cancel;
    this.then = then;
    tasks = only == null ? Collections.emptyIterator() : only.iterator();
    nextQueue = only == null ? Long.valueOf(0) : null;
  }

  void step() {
    if (!tasks.hasNext() && nextQueue != null) {
      holdPage(nextQueue);
    }
    for (int count = 0, bytes = 0;
        tasks.hasNext() && count < TASKS_PER_STEP && bytes < BYTES_PER_STEP;
        count++) {
      bytes += cancel.applyAsInt(tasks.next());
    }
    boolean done = !tasks.hasNext() && nextQueue == null;
    // The rest of a disk is for small cancels, for expiry and for compaction.
    if (done || !batch.room().atLeast(Room.LOW)) {
      release();
      batch.afterCommit(() -> then.accept(done));
    } else {
      state.turns.goOn(name.lane(), "cancelling waiting tasks", this::step);
    }
  }

  /** Or they would start in the room that their job's running tasks leave meanwhile. */
  private void holdPage(long fromQueue) {
    release();
    Parking.Page page = parking.page(fromQueue, lane -> lane == name.lane(), name.job());
    nextQueue = page.next();
    held =
        page.queues().stream()
            .filter(queue -> queue.job().name().equals(name) && queue.waiting() > 0)
            .map(queue -> parking.load(queue.id))
            .filter(Objects::nonNull)
            .toList();
    held.forEach(queue -> state.hold(queue, 1));
    tasks = Iterators.concat(Iterators.transform(held.iterator(), WaitingCancel::mayWaitIn));
  }

  private static Iterator<TaskRef> mayWaitIn(TaskQueue queue) {
    return Iterators.concat(
        Streams.concat(queue.returned.stream(), queue.pausing.stream()).toList().iterator(),
        LongStream.range(queue.items == null ? queue.head() : 0, queue.row().tail())
            .mapToObj(index -> new TaskRef(queue.id, index))
            .iterator());
  }

  private void release() {
    held.forEach(queue -> state.hold(queue, -1));
    held = List.of();
  }
}
