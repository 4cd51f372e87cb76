package dev.allot.shard.state;

import static java.util.Objects.requireNonNullElse;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.JobLimits;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the counts of jobs: in their queues in memory, and on the shelf, where all of a job's other
 * queues are added up in one row.
 */
public final class JobRows {
  private static final int ROWS_PER_PAGE = 500;

  /** Looking at a lane costs about as much as reading this many rows. */
  private static final int ROWS_PER_LANE = 8;

  private final ShardState state;
  private final ShardBatch batch;
  private final Runnable flush;

  /** By lane and job. Queues are parked only as a batch ends. */
  private final Map<Map.Entry<Integer, String>, Integer> parkedQueues = new HashMap<>();

  private long countedInBatch;

  /** Whether the shelf may have counts that were kept past their results, and are yet to go. */
  public boolean anyOutlastResults;

  /**
   * Where a job's results are: from one block up to another, in some lanes.
   *
   * @param unreadLane it may leave out the results of this lane and later ones
   */
  public record Span(
      long fromBlock, long toBlock, Set<Integer> lanes, @Nullable Integer unreadLane) {}

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public JobRows(ShardState state, ShardBatch batch, Runnable flush) {
    this.state = state;
    this.batch = batch;
    this.flush = flush;
  }

  public static JobControl control(ShardBatch batch, JobRef job) {
    JobControl stored =
        job.job().isEmpty() ? null : batch.get(RowKeys.control(job), JobControl.class);
    return requireNonNullElse(stored, JobControl.NONE);
  }

  /** Those in memory and the parked ones, of which it counts only a few too many. */
  public int countQueuesOf(int lane, String job) {
    if (countedInBatch != batch.number()) {
      countedInBatch = batch.number();
      parkedQueues.clear();
    }
    byte[] from = RowKeys.parkedOfJob(lane, job, 0);
    byte[] to = RowKeys.parkedOfJob(lane, job, Long.MAX_VALUE);
    return openQueuesOf(lane, job).size()
        + parkedQueues.computeIfAbsent(
            Map.entry(lane, job),
            _ ->
                batch.scan(from, to, JobLimits.MOST_QUEUES_PER_LANE + 1, Integer.MAX_VALUE).size());
  }

  /** Moves a queue out of memory. Later tasks of its kind get a new one. */
  public void shelve(TaskQueue queue) {
    putOnShelf(queue.row());
    // Under a short retention its results may be gone already, and the sweep with them.
    anyOutlastResults |= queue.idle() && queue.row().lastBlock() < state.firstBlock;
    state.removeQueue(queue);
  }

  public void putOnShelf(QueueRow queue) {
    QueueRow earlier = batch.get(shelfOf(queue.key()), QueueRow.class);
    batch.put(shelfOf(queue.key()), earlier == null ? queue : earlier.plus(queue));
  }

  /** For a parked queue that comes back. */
  public void takeOffShelf(QueueRow queue) {
    byte[] key = shelfOf(queue.key());
    byte[] stored = batch.require(key);
    QueueRow rest = Codec.PLAIN.decode(stored, QueueRow.class).minus(queue);
    if (rest.tail() == 0 && rest.notes() == null) {
      batch.delete(new Store.Row(key, stored));
    } else {
      batch.replace(key, stored, rest);
    }
  }

  /** The counts that this shard has of a job. */
  public List<QueueRow> countsOf(JobRef job) {
    if (!job.livesIn(state.lanes)) {
      return List.of();
    }
    byte[] shelf = RowKeys.shelf(job.lane(), job.job(), job.id());
    return Stream.concat(
            openQueuesOf(job).stream().map(TaskQueue::row),
            Stream.ofNullable(batch.get(shelf, QueueRow.class)))
        .toList();
  }

  public JobTally tallyOf(JobRef job) {
    JobTally tally =
        countsOf(job).stream()
            .map(counts -> JobTally.of(counts, state.firstBlock))
            .reduce(JobTally.NONE, JobTally::plus);
    boolean stopping =
        tally.unsuccessful() > 0
            && openQueuesOf(job).stream().anyMatch(queue -> queue.stopping > 0);
    return stopping ? tally.asStopping() : tally;
  }

  /** Deletes a job's counts, if all its tasks here have expired. */
  public void forget(JobRef job) {
    List<TaskQueue> open = openQueuesOf(job);
    if (job.livesIn(state.lanes)
        && tallyOf(job).expired()
        && open.stream().allMatch(TaskQueue::idle)) {
      batch.delete(RowKeys.shelf(job.lane(), job.job(), job.id()));
      open.forEach(state::removeQueue);
    }
  }

  private List<TaskQueue> openQueuesOf(JobRef job) {
    return openQueuesOf(job.lane(), job.job()).stream()
        .filter(queue -> queue.key().jobId() == job.id())
        .toList();
  }

  /** Those of one job, or of all if it is null. */
  public Collection<TaskQueue> openQueuesOf(int lane, @Nullable String job) {
    LanePart lanePart = state.laneParts.get(lane);
    if (lanePart == null) {
      return List.of();
    }
    return job == null ? lanePart.waiting().all() : lanePart.waiting().ofJob(job);
  }

  /** The queues of one job, or of all if it is null, in lanes that are given in rising order. */
  public Cursor of(List<Integer> lanes, @Nullable String job) {
    return new Cursor(lanes, job);
  }

  /** Whether the lane has a queue, open or shelved. */
  public boolean anyIn(int lane) {
    LanePart lanePart = state.laneParts.get(lane);
    flush.run();
    return (lanePart != null && !lanePart.waiting().all().isEmpty())
        || firstShelvedLaneFrom(lane) == lane;
  }

  /** Deletes a page of the lane's counts. */
  public void dropSome(int lane) {
    flush.run();
    batch
        .scan(shelfOf(lane, ""), RowKeys.afterQueuesOf(lane), ROWS_PER_PAGE, Integer.MAX_VALUE)
        .forEach(batch::delete);
  }

  /** Null if that is too long to find, or the disk may have failed, as it then reads as empty. */
  public @Nullable Span spanOf(String subtree, @Nullable String job) {
    Span span = spanFrom(0, subtree, job, _ -> true);
    return span.unreadLane() == null && batch.writable() ? span : null;
  }

  /** That of the queues that count, in one page of the lanes from this one on. */
  public Span spanFrom(
      long firstLane, String subtree, @Nullable String job, Predicate<QueueRow> counts) {
    List<Integer> lanes = lanesWithin(subtree).stream().filter(lane -> lane >= firstLane).toList();
    long fromBlock = Long.MAX_VALUE;
    long toBlock = 0;
    Set<Integer> withResults = new HashSet<>();
    Cursor queues = of(lanes, job);
    for (QueueRow queue : queues.nextPage()) {
      if (queue.lastBlock() > 0 && counts.test(queue)) {
        fromBlock = Math.min(fromBlock, requireNonNullElse(queue.firstBlock(), FeedPart.OLDEST));
        toBlock = Math.max(toBlock, queue.lastBlock() + 1);
        withResults.add(queue.key().lane());
      }
    }
    return new Span(
        fromBlock, toBlock, withResults, queues.done() ? null : lanes.get(queues.laneIndex));
  }

  /** Those that have a part on this shard. */
  List<Integer> lanesWithin(String subtree) {
    return state.lanes.leavesWithin(subtree).stream()
        .filter(lane -> lane.shards().contains(state.shard))
        .map(Lane::id)
        .toList();
  }

  public static byte[] shelfOf(QueueKey key) {
    return RowKeys.shelf(key.lane(), key.job(), key.jobId());
  }

  /** The first that a name may have. */
  private static byte[] shelfOf(int lane, String job) {
    return RowKeys.queue(lane, job, 0);
  }

  /**
   * Reads in pages, between which the shard may change. An open queue is read in the same page as
   * the row that it would be shelved in, so none is missed or counted twice.
   */
  public final class Cursor {
    private final List<Integer> lanes;
    private final @Nullable String job;
    private int laneIndex;
    private byte @Nullable [] resumeAt;

    /** Of all jobs, it leaves out the others. Its end may be moved up between pages. */
    public JobRange names = JobRange.ALL;

    private Cursor(List<Integer> lanes, @Nullable String job) {
      this.lanes = lanes;
      this.job = job;
    }

    public boolean done() {
      return laneIndex == lanes.size();
    }

    public List<QueueRow> nextPage() {
      flush.run();
      List<QueueRow> page = new ArrayList<>();
      int nextShelvedLane = -1;
      for (int cost = 0; !done() && cost + page.size() < ROWS_PER_PAGE; ) {
        int lane = lanes.get(laneIndex);
        // Most lanes of a large tree have nothing, and one look at the disk passes over them all.
        if (nextShelvedLane < lane) {
          nextShelvedLane = firstShelvedLaneFrom(lane);
          cost += ROWS_PER_LANE;
        }
        readOn(lane, nextShelvedLane == lane, page);
      }
      return page;
    }

    private void readOn(int lane, boolean anyShelved, List<QueueRow> page) {
      byte[] from =
          resumeAt != null ? resumeAt : shelfOf(lane, requireNonNullElse(job, names.from()));
      byte[] to = endIn(lane);
      List<Store.Row> rows =
          anyShelved && Arrays.compareUnsigned(from, to) < 0
              ? batch.scan(from, to, ROWS_PER_PAGE + 1, Integer.MAX_VALUE)
              : List.of();
      resumeAt = rows.size() > ROWS_PER_PAGE ? rows.getLast().key() : null;
      laneIndex += resumeAt == null ? 1 : 0;
      rows.stream().limit(ROWS_PER_PAGE).map(JobRows::decode).forEach(page::add);
      for (TaskQueue queue : openQueuesOf(lane, job)) {
        byte[] shelf = shelfOf(queue.key());
        if (Arrays.compareUnsigned(from, shelf) <= 0
            && Arrays.compareUnsigned(shelf, requireNonNullElse(resumeAt, to)) < 0) {
          page.add(queue.row());
        }
      }
    }

    private byte[] endIn(int lane) {
      if (job != null) {
        return RowKeys.queue(lane, job, Integer.MAX_VALUE);
      }
      return names.until() == null ? RowKeys.afterQueuesOf(lane) : shelfOf(lane, names.until());
    }
  }

  /** The first lane from this one on that has a shelved queue, or else the largest int. */
  private int firstShelvedLaneFrom(int lane) {
    List<Store.Row> rows =
        batch.scan(shelfOf(lane, ""), RowKeys.afterQueuesOf(Integer.MAX_VALUE), 1, 1);
    return rows.isEmpty() ? Integer.MAX_VALUE : decode(rows.getFirst()).key().lane();
  }

  private static QueueRow decode(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), QueueRow.class);
  }
}
