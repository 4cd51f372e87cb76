package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.task.TaskRef;
import java.util.List;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One journal entry: the new value of everything that changed. A snapshot has the same shape and
 * lists everything, so recovery is one loop, and counters recover by the ledger's own merge.
 *
 * @param ageMs how long the shard has been served, by monotonic clocks; results expire by it
 * @param fencedEpoch peers that this view lacks hold no claims
 * @param retiredLanes lanes whose accounts were folded away before these changes. Such an entry is
 *     stored as a snapshot.
 * @param upgradedAtAgeMs its age when it was first opened in data format 4, before which rows of
 *     usage and charges bear no age
 * @param era see {@link dev.allot.lane.LaneTree#eraOf}
 * @param firstOpenQueue queues with lower numbers take no more tasks
 * @param replicas the incarnations that held the shard when its owner opened it
 * @param lastExpired the mark of the block before the first
 * @param wholeEra the last era in which its owner saw every shard report
 */
@Value.Builder
@Built
public record ShardRecord(
    long sequence,
    long ageMs,
    long fencedEpoch,
    long nextClaim,
    long nextQueue,
    long firstBlock,
    long nextBlock,
    List<QueueRow> queues,
    List<Long> shelvedQueues,
    List<Claim> claims,
    List<TaskRef> closedClaims,
    List<LanePartRow> laneParts,
    List<Book> books,
    List<Integer> retiredLanes,
    @Nullable Long upgradedAtAgeMs,
    long era,
    long firstOpenQueue,
    List<PeerId> replicas,
    ResultBlock.Mark lastExpired,
    long wholeEra,
    @Since(6) @Nullable Closing closing) {

  /** The lanes that take no task while the pool is at this revision. */
  @Since(6)
  public record Closing(long revision, List<Integer> lanes) {}

  /** Data format 1 has no retired lanes, and those before 4 no replicas or marks. */
  public ShardRecord {
    retiredLanes = requireNonNullElse(retiredLanes, List.of());
    replicas = requireNonNullElse(replicas, List.of());
    lastExpired = requireNonNullElse(lastExpired, ResultBlock.Mark.NONE);
  }

  /** The record after this one, if only those queues and claims go. */
  public ShardRecord thenRemoving(List<Long> shelved, List<TaskRef> closed) {
    return copy()
        .sequence(sequence + 1)
        .queues(List.of())
        .laneParts(List.of())
        .books(List.of())
        .shelvedQueues(shelved)
        .closedClaims(closed)
        .build();
  }

  public ShardRecord withBooks(List<Book> others) {
    return copy().books(others).build();
  }

  /**
   * A lane's cumulative due on this shard.
   *
   * @param meterMs only in data format 1, where a claim's escrow is reckoned from it
   * @param floatMs only up to data format 4; that part of the lane's balance now counts as lag
   * @param serial its lane's; absent in data format 1, where that is the lane's id
   * @param evictedMs all the work that it has lost to evictions
   * @param wastedMs the part of that which still counts against its budget
   */
  public record LanePartRow(
      int lane,
      long meterMs,
      long dueMs,
      long floatMs,
      long serial,
      long evictedMs,
      long wastedMs) {}

  /** Counters of one currency. */
  public record Book(Currency currency, List<Counter> counters) {}

  private ShardRecordBuilder copy() {
    return new ShardRecordBuilder().from(this);
  }
}
