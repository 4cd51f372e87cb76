package dev.allot.shard;

import java.util.List;
import java.util.Set;

/**
 * Removes what a forced recovery from an old disk has brought back of lanes that have died since.
 * Their ids may be other teams' now, so the shard serves nobody until it is gone.
 *
 * <p>A lane dies only after its last result has expired. So every result up to that one had expired
 * too, and none of its tasks is wanted any more.
 */
final class DeadLanes {
  private final ShardState state;
  private final Batch batch;
  private final JobRows jobs;
  private final Tasks tasks;
  private final Expiry expiry;
  private List<Holder> dead = List.of();

  DeadLanes(ShardState state, Batch batch, JobRows jobs, Tasks tasks, Expiry expiry) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.tasks = tasks;
    this.expiry = expiry;
  }

  /** Call it whenever the lanes have changed, before any other work. */
  void find() {
    dead =
        state.holders.values().stream()
            .filter(holder -> holder.serial != state.lanes.get(holder.lane()).serial())
            .toList();
    batch.withhold(!dead.isEmpty());
  }

  void tick() {
    if (!dead.isEmpty()) {
      remove(dead.getFirst());
      find();
    }
  }

  /** One step. The holder goes last, so that a new owner would take the work up again. */
  private void remove(Holder holder) {
    int lane = holder.lane();
    for (TaskQueue queue : List.copyOf(holder.waiting().all())) {
      if (queue.idle()) {
        jobs.shelve(queue);
      } else if (queue.holds == 0) {
        tasks.cancelJob(lane, queue.key().job(), _ -> {});
      }
    }
    expiry.expireThrough(jobs.dropExpired(lane));
    if (!jobs.anyIn(lane)) {
      state.retire(Set.of(lane));
      batch.use();
    }
  }
}
