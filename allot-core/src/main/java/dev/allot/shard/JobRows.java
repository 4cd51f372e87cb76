package dev.allot.shard;

import static java.util.Objects.requireNonNullElse;

import dev.allot.lane.Lane;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the queues of jobs, in memory and on the shelf. */
final class JobRows {
  private final ShardState state;
  private final Batch batch;
  private final Backlog backlog;

  /** Where a job's results are: from one block up to another, in some lanes. */
  record Span(long fromBlock, long toBlock, Set<Integer> lanes) {}

  JobRows(ShardState state, Batch batch, Backlog backlog) {
    this.state = state;
    this.batch = batch;
    this.backlog = backlog;
  }

  /** The queues of one job, or of all if it is null, in lanes that are given in rising order. */
  List<QueueRow> of(List<Integer> lanes, @Nullable String job) {
    List<QueueRow> rows = new ArrayList<>();
    int nextShelvedLane = -1;
    for (int lane : lanes) {
      // Most lanes of a large tree have nothing, and one look at the disk passes over them all.
      if (nextShelvedLane < lane) {
        nextShelvedLane = backlog.firstShelvedLaneFrom(lane);
      }
      if (nextShelvedLane == lane) {
        rows.addAll(backlog.shelved(lane, job));
      }
      Holder holder = state.holders.get(lane);
      for (TaskQueue queue : holder == null ? List.<TaskQueue>of() : holder.queues) {
        if (job == null || job.equals(queue.key().job())) {
          rows.add(queue.row());
        }
      }
    }
    return rows;
  }

  /** Null if the disk may have failed, as it then reads as empty. */
  @Nullable Span spanOf(String subtree, String job) {
    List<Integer> lanes =
        state.lanes.leavesWithin(subtree).stream()
            .filter(lane -> lane.shards().contains(state.shard))
            .map(Lane::id)
            .toList();
    long fromBlock = Long.MAX_VALUE;
    long toBlock = 0;
    Set<Integer> withResults = new HashSet<>();
    for (QueueRow queue : of(lanes, job)) {
      if (queue.lastBlock() > 0) {
        fromBlock = Math.min(fromBlock, requireNonNullElse(queue.firstBlock(), FeedPart.OLDEST));
        toBlock = Math.max(toBlock, queue.lastBlock() + 1);
        withResults.add(queue.key().lane());
      }
    }
    return batch.writable() ? new Span(fromBlock, toBlock, withResults) : null;
  }
}
