package dev.allot.shard;

import static java.util.Objects.requireNonNullElse;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of lanes that the view does not have. A forced recovery leaves such rows: from
 * an old disk, of a lane that has died since, or from an old view, of one that it has forgotten.
 * Their ids may be other teams' now, so the shard serves nobody until they are gone.
 */
final class DeadLanes {
  private static final int BLOCKS_PER_STEP = 1_000;
  private static final int BYTES_PER_STEP = 128 << 10;

  private final ShardState state;
  private final Batch batch;
  private final JobRows jobs;
  private final Tasks tasks;
  private final Results results;
  private List<Holder> dead = List.of();

  /** Null until the first dead lane has no queue left in memory. */
  private @Nullable Purge purge;

  DeadLanes(ShardState state, Batch batch, JobRows jobs, Tasks tasks, Results results) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.tasks = tasks;
    this.results = results;
  }

  /** Call it whenever the lanes have changed, before any other work. */
  void find() {
    List<Holder> found =
        state.holders.values().stream()
            .filter(holder -> holder.serial != state.lanes.get(holder.lane()).serial())
            .toList();
    if (!found.equals(dead)) {
      state.holdersVersion++;
    }
    dead = found;
    batch.withhold(!dead.isEmpty());
  }

  /** The holders of the lanes that the view has. */
  Collection<Holder> living() {
    return dead.isEmpty()
        ? state.holders.values()
        : state.holders.values().stream().filter(holder -> !dead.contains(holder)).toList();
  }

  /** Call it while nothing expires. */
  void tick() {
    if (dead.isEmpty() || purge != null) {
      return;
    }
    Holder holder = dead.getFirst();
    for (TaskQueue queue : List.copyOf(holder.waiting().all())) {
      if (queue.idle()) {
        jobs.shelve(queue);
      } else if (queue.holds == 0) {
        tasks.cancelJob(holder.lane(), queue.key().job(), _ -> {});
      }
    }
    if (holder.waiting().all().isEmpty()) {
      purge = new Purge(holder.lane());
      batch.afterCommit(purge::step);
    }
  }

  /**
   * Takes one lane's results out of the blocks that they share with others'. Its counts and then
   * its holder go last, so that a new owner would take the work up again.
   */
  private final class Purge {
    private final int lane;
    private long fromBlock = Long.MAX_VALUE;
    private long toBlock;

    Purge(int lane) {
      this.lane = lane;
      for (JobRows.Cursor queues = jobs.of(List.of(lane), null); !queues.done(); ) {
        for (QueueRow queue : queues.nextPage()) {
          fromBlock = Math.min(fromBlock, requireNonNullElse(queue.firstBlock(), 0L));
          toBlock = Math.max(toBlock, queue.lastBlock() + 1);
        }
      }
      fromBlock = Math.max(fromBlock, state.firstBlock);
    }

    void step() {
      if (fromBlock < toBlock) {
        List<Store.Row> rows =
            batch.scan(
                Rows.results(fromBlock), Rows.results(toBlock), BLOCKS_PER_STEP, BYTES_PER_STEP);
        if (rows.isEmpty()) {
          throw batch.rowMissing();
        }
        rows.forEach(this::rewrite);
        fromBlock += rows.size();
      } else if (jobs.anyIn(lane)) {
        jobs.dropSome(lane);
      } else {
        results.forgetRecent();
        state.retire(Set.of(lane));
        batch.use();
        purge = null;
        find();
        return;
      }
      batch.afterCommit(this::step);
    }

    private void rewrite(Store.Row row) {
      ResultBlock block = Codec.PLAIN.decode(row.value(), ResultBlock.class);
      for (ResultBlock.LanePart part : block.lanes()) {
        if (part.lane() == lane) {
          Expiry.keysOf(part).forEach(batch::delete);
          List<ResultBlock.LanePart> others =
              block.lanes().stream().filter(each -> each.lane() != lane).toList();
          batch.replace(row.key(), row.value(), new ResultBlock(block.ageMs(), others));
        }
      }
    }
  }
}
