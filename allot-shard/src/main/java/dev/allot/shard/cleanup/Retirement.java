package dev.allot.shard.cleanup;

import dev.allot.lane.Lane;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.Unfinished;
import dev.allot.shard.record.RecordStore;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Winds up removed lanes on one shard. A removed lane never takes a task again, so once nothing of
 * it is left here, that stays true.
 */
public final class Retirement {
  private static final int JOBS_CANCELLED_AT_ONCE = 1_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final RecordStore records;
  private final Parking parking;
  private final Cancellations cancellations;

  public Retirement(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      RecordStore records,
      Parking parking,
      Cancellations cancellations) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.records = records;
    this.parking = parking;
    this.cancellations = cancellations;
  }

  /**
   * Drops the lanes whose results have all expired, and answers with them once that is committed.
   */
  public void retire(List<Integer> lanes, Consumer<List<Integer>> reply) {
    List<Integer> gone = lanes.stream().filter(id -> over(state.lanes.get(id))).toList();
    state.retire(new TreeSet<>(gone));
    batch.afterCommit(() -> reply.accept(gone));
    lanes.stream().filter(state.lanes::stranded).forEach(this::cancelWaiting);
  }

  /** A job's counts outlast its results and keys, and a job with no task has only a record. */
  private boolean over(Lane lane) {
    return !lane.open()
        && !state.lanes.governsAny(lane)
        && !jobs.anyIn(lane.id())
        && records.page(lane.id(), JobRange.ALL, null, 1).isEmpty();
  }

  /** They could never start. Those that run may finish first. */
  private void cancelWaiting(int lane) {
    LanePart lanePart = state.laneParts.get(lane);
    if (lanePart != null && Unfinished.of(lanePart, state.level).running() == 0) {
      parking.loadSome(lanePart, null);
      lanePart.waiting().all().stream()
          .filter(queue -> queue.waiting() > 0)
          .map(queue -> queue.key().job())
          .distinct()
          .limit(JOBS_CANCELLED_AT_ONCE)
          .toList()
          .forEach(job -> cancellations.cancelJob(lane, job, () -> {}));
    }
  }
}
