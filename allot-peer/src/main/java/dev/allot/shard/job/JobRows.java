package dev.allot.shard.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.LanePart;
import dev.allot.shard.ShardState;
import dev.allot.shard.queue.NewTask;
import dev.allot.shard.queue.QueueKey;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.FeedPart;
import dev.allot.shard.store.QueueRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Reruns;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the counts of jobs: in their open queues, and on the shelf, where all the queues that a job
 * has emptied are added up in one row. Data of format 1 may have a row for each.
 */
public final class JobRows {
  private static final int ROWS_PER_PAGE = 500;

  /** Looking at a lane costs about as much as reading this many rows. */
  private static final int ROWS_PER_LANE = 8;

  private static final long LEAST_KEEP_AWAITED_MS = 600_000;
  private static final long NOTE_EVERY_MS = 120_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final Runnable flush;

  /** The pool's, as of the last tick. */
  public long retentionMs = Long.MAX_VALUE;

  /** Whether the shelf may have counts that were kept past their results, and are yet to go. */
  public boolean anyOutlastResults;

  /** That of the job which took the latest task, as the next is mostly of the same job. */
  private @Nullable Doubt doubt;

  /** How many more of a job's tasks are in doubt, until further results expire. */
  private record Doubt(int lane, String job, long firstBlock, long tasks) {
    boolean isOf(int otherLane, String otherJob, long otherBlock) {
      return lane == otherLane && job.equals(otherJob) && firstBlock == otherBlock;
    }
  }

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

  /** Moves an idle queue out of memory for good. Later tasks of its kind get a new one. */
  public void shelve(TaskQueue queue) {
    byte[] key = shelfOf(queue.key().lane(), queue.key().job());
    QueueRow earlier = batch.get(key, QueueRow.class);
    batch.put(key, earlier == null ? queue.row() : earlier.plus(queue.row()));
    // Under a short retention its results may be gone already, and the sweep with them.
    anyOutlastResults |= queue.row().lastBlock() < state.firstBlock;
    state.removeQueue(queue);
  }

  /** Notes that a task waits for the job, which keeps its counts. It writes only now and then. */
  void noteAwaited(int lane, String job) {
    note(lane, job, JobNotes.awaitedAt(state.ageMs + 1), had -> !awaitedWithin(NOTE_EVERY_MS, had));
  }

  /** A job that is resent with a further lane may bring nothing new to its first ones. */
  public void noteResent(NewTask task) {
    String job = task.request().job();
    JobNotes said = task.notes();
    if (job != null && said.spansLanes()) {
      JobNotes spanning = JobNotes.declared(0, said.lanes(), said.groupDepth());
      note(task.lane(), job, spanning, had -> had.lanes() < said.lanes());
    }
  }

  private void note(int lane, String job, JobNotes more, Predicate<JobNotes> lacksIt) {
    for (TaskQueue queue : openQueuesOf(lane, job)) {
      if (lacksIt.test(queue.notes)) {
        queue.notes = queue.notes.merge(more);
        state.changed(queue);
      }
    }
    QueueRow shelved = batch.get(shelfOf(lane, job), QueueRow.class);
    if (shelved != null && lacksIt.test(shelved.notes())) {
      batch.put(shelfOf(lane, job), shelved.noting(more));
    }
  }

  /** The counts that this shard has of a job. */
  List<QueueRow> countsOf(int lane, String job) {
    return Stream.concat(
            openQueuesOf(lane, job).stream().map(TaskQueue::row),
            Stream.ofNullable(batch.get(shelfOf(lane, job), QueueRow.class)))
        .toList();
  }

  /**
   * Gives a job counts of no tasks, if it has none here, so that a task which this lane refused
   * joins the job's other lanes whoever sends it again.
   */
  void holdPlace(int lane, String job, JobNotes span) {
    Lane own = state.lanes.get(lane);
    note(lane, job, span, had -> had.lanes() < span.lanes());
    if (own.open() && countsOf(lane, job).isEmpty()) {
      // It numbers the job's list, and lies beyond the numbers of real queues.
      long id =
          1L << 62
              | Hashing.murmur3_128()
                      .hashUnencodedChars(lane + " " + state.ageMs + " " + job)
                      .asLong()
                  >>> 3;
      Shape shape = Shape.of(TaskRequest.builder(own.path()).build());
      QueueKey key = new QueueKey(lane, job, 0, shape, List.of(), 0, List.of(), List.of());
      batch.put(shelfOf(lane, job), QueueRow.empty(id, key).noting(span));
      anyOutlastResults = true;
    }
  }

  ExpectedLists newLists() {
    return new ExpectedLists(batch, flush);
  }

  /** Notes these tasks, if the job has counts here. */
  void expect(int lane, String job, List<Expected> tasks) {
    Collection<TaskQueue> open = openQueuesOf(lane, job);
    QueueRow shelved = batch.get(shelfOf(lane, job), QueueRow.class);
    JobNotes more = JobNotes.expecting(tasks);
    if (!open.isEmpty()) {
      TaskQueue queue = open.iterator().next();
      queue.notes = queue.notes.merge(more);
      state.changed(queue);
    } else if (shelved != null) {
      batch.put(shelfOf(lane, job), shelved.noting(more));
    }
  }

  void strikeOff(int lane, String job, List<Expected> tasks) {
    Set<Expected> arrived = new HashSet<>(tasks);
    for (TaskQueue queue : List.copyOf(openQueuesOf(lane, job))) {
      if (!queue.notes.expected().isEmpty()) {
        queue.notes = queue.notes.without(arrived);
        state.changed(queue);
      }
    }
    QueueRow shelved = batch.get(shelfOf(lane, job), QueueRow.class);
    if (shelved != null && !shelved.notes().expected().isEmpty()) {
      batch.put(shelfOf(lane, job), shelved.with(shelved.notes().without(arrived)));
    }
  }

  /** Notes that no more tasks are to come. The next one that does come takes that back. */
  public void close(int lane, String job) {
    for (TaskQueue queue : List.copyOf(openQueuesOf(lane, job))) {
      queue.notes = queue.notes.merge(closing(queue.row()));
      state.changed(queue);
    }
    for (Store.Row row : shelvedRowsOf(lane, job)) {
      QueueRow shelved = decode(row);
      batch.replace(row.key(), row.value(), shelved.noting(closing(shelved)));
    }
  }

  private static JobNotes closing(QueueRow counts) {
    return JobNotes.closing(counts.tail() - counts.notes().closed());
  }

  /** Deletes a job's counts, and answers false if some queue of it is still in use. */
  boolean forget(int lane, String job) {
    List<TaskQueue> open = List.copyOf(openQueuesOf(lane, job));
    if (!open.stream().allMatch(TaskQueue::idle)) {
      return false;
    }
    shelvedRowsOf(lane, job).forEach(batch::delete);
    open.forEach(state::removeQueue);
    doubt = null;
    return true;
  }

  private List<Store.Row> shelvedRowsOf(int lane, String job) {
    flush.run();
    byte[] end = RowKeys.queue(lane, job, Integer.MAX_VALUE);
    return batch.scan(shelfOf(lane, job), end, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** What a new task adds to the notes of its job. */
  public JobNotes notesOf(NewTask task) {
    String job = task.request().job();
    if (job == null) {
      return JobNotes.NONE;
    }
    String repeated = Reruns.repeatedBy(job, task.request().key());
    JobNotes notes =
        repeated == null ? task.notes() : task.notes().merge(JobNotes.repeating(repeated));
    return notes.doubtful() == 0 && mayBeResend(task.lane(), job)
        ? notes.merge(JobNotes.ONE_DOUBTFUL)
        : notes;
  }

  /** An expired key is accepted again, so each expired task puts one later task in doubt. */
  private boolean mayBeResend(int lane, String job) {
    if (doubt == null || !doubt.isOf(lane, job, state.firstBlock)) {
      doubt = new Doubt(lane, job, state.firstBlock, expiredBeyondDoubts(lane, job));
    }
    boolean may = doubt.tasks() > 0;
    if (may) {
      doubt = new Doubt(lane, job, state.firstBlock, doubt.tasks() - 1);
    }
    return may;
  }

  /** At most. A queue knows only whether its first result has expired, and not how many have. */
  public long expiredBeyondDoubts(int lane, String job) {
    if (state.firstBlock == 1) {
      return 0;
    }
    return countsOf(lane, job).stream()
        .mapToLong(
            row ->
                (requireNonNullElse(row.firstBlock(), FeedPart.OLDEST) < state.firstBlock
                        ? row.succeeded() + row.failed() + row.cancelled() + row.lost()
                        : 0)
                    - row.notes().doubtful())
        .sum();
  }

  public Remains remainsOf(QueueRow counts) {
    long unsuccessful = counts.failed() + counts.cancelled() + counts.lost();
    if (counts.succeeded() + unsuccessful < counts.tail()
        || counts.lastBlock() >= state.firstBlock) {
      return Remains.CURRENT;
    }
    if (awaitedWithin(Math.max(LEAST_KEEP_AWAITED_MS, retentionMs), counts.notes())) {
      return Remains.AWAITED;
    }
    return unsuccessful > 0 ? Remains.FAILURES : Remains.SUCCESSES;
  }

  JobProgress progressOf(QueueRow counts) {
    return JobProgress.of(counts, remainsOf(counts));
  }

  private boolean awaitedWithin(long ms, JobNotes notes) {
    return notes.awaitedAtAgeMs() > 0 && state.ageMs - notes.awaitedAtAgeMs() < ms;
  }

  /** Those of one job, or of all if it is null. */
  Collection<TaskQueue> openQueuesOf(int lane, @Nullable String job) {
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
    JobRange names = JobRange.ALL;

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
        byte[] shelf = shelfOf(lane, queue.key().job());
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
