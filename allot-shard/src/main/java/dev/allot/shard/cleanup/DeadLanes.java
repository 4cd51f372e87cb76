package dev.allot.shard.cleanup;

import static java.util.Objects.requireNonNullElse;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.upgrade.OldRows;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of lanes that the view does not have. A forced recovery leaves such rows: from
 * an old disk, of a lane that has died since, or from an old view, of one that it has forgotten.
 * Their ids may be other teams' now, so the shard serves nobody until they are gone.
 */
public final class DeadLanes {
  private static final int BLOCKS_PER_STEP = 1_000;
  private static final int BYTES_PER_STEP = 128 << 10;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Parking parking;
  private final BiConsumer<Integer, String> cancelJob;
  private final Results results;
  private List<LanePart> dead = List.of();

  /** Null until the first dead lane has no queue left in memory. */
  private @Nullable Purge purge;

  public DeadLanes(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      Parking parking,
      BiConsumer<Integer, String> cancelJob,
      Results results) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.parking = parking;
    this.cancelJob = cancelJob;
    this.results = results;
  }

  /** Call it whenever the lanes have changed, before any other work. */
  public void find() {
    List<LanePart> found =
        state.laneParts.values().stream()
            .filter(lanePart -> lanePart.serial != state.lanes.get(lanePart.lane()).serial())
            .toList();
    if (!found.equals(dead)) {
      state.lanePartsVersion++;
    }
    dead = found;
    batch.withhold(!dead.isEmpty());
  }

  /** The lane parts of the lanes that the view has. */
  public Collection<LanePart> living() {
    return dead.isEmpty()
        ? state.laneParts.values()
        : state.laneParts.values().stream().filter(lanePart -> !dead.contains(lanePart)).toList();
  }

  /** Call it while nothing expires. */
  public void tick() {
    if (dead.isEmpty() || purge != null) {
      return;
    }
    LanePart lanePart = dead.getFirst();
    if (lanePart.waiting().all().isEmpty()) {
      parking.loadSome(lanePart, null);
    }
    for (TaskQueue queue : List.copyOf(lanePart.waiting().all())) {
      if (queue.idle()) {
        jobs.shelve(queue);
      } else if (queue.holds == 0) {
        cancelJob.accept(lanePart.lane(), queue.key().job());
      }
    }
    if (lanePart.waiting().all().isEmpty() && lanePart.waiting().parked().isEmpty()) {
      purge = new Purge(lanePart.lane());
      batch.afterCommit(purge::step);
    }
  }

  /**
   * Takes one lane's results out of the blocks that they share with others'. Its counts and then
   * its lane part go last, so that a new owner would take the work up again.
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
                RowKeys.results(fromBlock),
                RowKeys.results(toBlock),
                BLOCKS_PER_STEP,
                BYTES_PER_STEP);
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

    private void delete(byte[] key) {
      byte[] value = batch.read(key);
      if (value != null) {
        OldRows.deleteWith(batch, new Store.Row(key, value));
      }
    }

    private void rewrite(Store.Row row) {
      ResultBlock block = Codec.PLAIN.decode(row.value(), ResultBlock.class);
      for (ResultBlock.LaneResults part : block.lanes()) {
        if (part.lane() == lane) {
          Expiry.keysOf(lane, part.tasks()).forEach(this::delete);
          List<ResultBlock.LaneResults> others =
              block.lanes().stream().filter(each -> each.lane() != lane).toList();
          batch.replace(
              row.key(), row.value(), new ResultBlock(block.ageMs(), others, block.mark()));
        }
      }
    }
  }
}
