package dev.allot.shard.upgrade;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.job.Gates;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.JobNotes;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.KeyRow;
import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and deletes the rows of jobs from before data format 5. */
public final class OldRows {
  private static final int ROWS_PER_PAGE = 500;

  /** More than a record lists, so that it counts the rest as unlisted. */
  private static final int MOST_EXPECTED = 50_001;

  /** Those releases kept an awaited job's counts for a retention, or at least this long. */
  private static final long LEAST_KEEP_AWAITED_MS = 600_000;

  /** What one shard has of a job. */
  public record Share(
      int shard,
      JobRef job,
      JobTally tally,
      long acceptedAtMs,
      JobNotes notes,
      List<DeclaredTask> lacking,
      List<JobRef> awaited) {}

  /** {@code until} is the first name that it leaves out, if there are more. */
  public record Shares(List<Share> shares, @Nullable String until) {}

  /** A row of a list of expected tasks. */
  private record Listed(JobRef job, JobNotes.Expected task) {}

  /** A row of the index of digests. */
  private record Twins(int count) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Runnable flush;
  private final LongSupplier retentionMs;
  private long nextList;

  public OldRows(
      ShardState state, ShardBatch batch, JobRows jobs, Runnable flush, LongSupplier retentionMs) {
    this.retentionMs = retentionMs;
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.flush = flush;
  }

  /** Deletes a finished task's row of any kind, and with that of its key, any row of the index. */
  public static void deleteWith(ShardBatch batch, Store.Row row) {
    batch.delete(row);
    KeyRow known =
        RowKeys.isOfKey(row.key()) ? Codec.PLAIN.decode(row.value(), KeyRow.class) : null;
    if (known != null && known.twins() > 0) {
      byte[] key = RowKeys.digest(RowKeys.firstIntOf(row.key()), known.digest(), known.task());
      batch.delete(new Store.Row(key, Codec.PLAIN.encode(new Twins(known.twins()))));
    }
  }

  /** One job of each of these lanes. */
  public Shares named(List<Integer> lanes, String job) {
    return new Shares(
        lanes.stream()
            .flatMap(lane -> shareOf(JobRef.named(state.lanes.get(lane), job)).stream())
            .toList(),
        null);
  }

  /** A page of a lane's jobs from a name on, of those that have this home. */
  public Shares page(Lane lane, String from, int home) {
    List<QueueRow> shelved = shelvedFrom(lane.id(), from);
    JobRange range =
        new JobRange(from, shelved.size() < ROWS_PER_PAGE ? null : shelved.getLast().key().job());
    List<Share> shares =
        Stream.concat(
                shelved.stream().map(QueueRow::key),
                jobs.openQueuesOf(lane.id(), null).stream().map(TaskQueue::key))
            .map(QueueKey::job)
            .filter(name -> !name.isEmpty() && range.contains(name))
            .distinct()
            .map(name -> JobRef.named(lane, name))
            .filter(job -> job.homeIn(state.lanes) == home)
            .flatMap(job -> shareOf(job).stream())
            .toList();
    return new Shares(shares, range.until());
  }

  /** Data format 1 has a row for each of a job's queues. They are added up in its first. */
  private List<QueueRow> shelvedFrom(int lane, String name) {
    while (true) {
      flush.run();
      List<Store.Row> rows =
          batch.scan(
              RowKeys.queue(lane, name, 0),
              RowKeys.afterQueuesOf(lane),
              ROWS_PER_PAGE,
              Integer.MAX_VALUE);
      List<QueueRow> counts = new ArrayList<>();
      for (Store.Row row : rows) {
        QueueRow queue = Codec.PLAIN.decode(row.value(), QueueRow.class);
        if (Arrays.equals(row.key(), JobRows.shelfOf(queue.key()))) {
          counts.add(queue);
        } else {
          batch.delete(row);
          jobs.putOnShelf(queue);
        }
      }
      if (counts.size() == rows.size()) {
        return counts;
      }
    }
  }

  private Optional<Share> shareOf(JobRef job) {
    List<QueueRow> rows = jobs.countsOf(job);
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    JobNotes notes =
        rows.stream()
            .map(QueueRow::notes)
            .filter(Objects::nonNull)
            .reduce(JobNotes.NONE, JobNotes::plus);
    long keptMs = Math.max(LEAST_KEEP_AWAITED_MS, retentionMs.getAsLong());
    return Optional.of(
        new Share(
            state.shard,
            job,
            jobs.tallyOf(job),
            rows.stream()
                .filter(row -> row.tail() > 0)
                .mapToLong(row -> row.times().acceptedAtMs())
                .min()
                .orElse(0),
            state.ageMs - notes.awaitedAtAgeMs() < keptMs ? notes : notes.notAwaited(),
            notes.expected().stream()
                .flatMap(task -> task.standsForList() ? listed(task.digest()) : Stream.of(task))
                .map(OldRows::declared)
                .collect(Collectors.collectingAndThen(Collectors.toList(), OldRows::union)),
            rows.stream()
                .filter(row -> row.unfinished() > 0)
                .flatMap(row -> Gates.awaitedBy(row).stream())
                .map(Dependency::ref)
                .toList()));
  }

  private static List<DeclaredTask> declared(JobNotes.Expected task) {
    return task.key() == null
        ? Collections.nCopies(
            Math.min(task.twins(), MOST_EXPECTED), DeclaredTask.imported(task.digest()))
        : List.of(new DeclaredTask(task.key(), task.digest()));
  }

  /** Each task as often as any of the lists has it, since they repeat each other. */
  static List<DeclaredTask> union(List<List<DeclaredTask>> lists) {
    Multiset<DeclaredTask> all = LinkedHashMultiset.create();
    for (List<DeclaredTask> list : lists) {
      LinkedHashMultiset.create(list)
          .forEachEntry((task, count) -> all.setCount(task, Math.max(count, all.count(task))));
    }
    return all.stream().limit(MOST_EXPECTED).toList();
  }

  private Stream<JobNotes.Expected> listed(long list) {
    return rowsOf(list, MOST_EXPECTED).stream().map(row -> decode(row).task());
  }

  /** Deletes a page of a list whose job has gone. Answers false once it has looked at all lists. */
  public boolean sweepSomeLists() {
    List<Store.Row> first =
        batch.scan(RowKeys.expected(nextList), RowKeys.expected(Long.MAX_VALUE), 1, 1);
    if (first.isEmpty()) {
      nextList = 0;
      return false;
    }
    long list = RowKeys.listOfExpected(first.getFirst().key());
    if (jobs.countsOf(decode(first.getFirst()).job()).isEmpty()) {
      rowsOf(list, ROWS_PER_PAGE).forEach(batch::delete);
    } else {
      nextList = list + 1;
    }
    return true;
  }

  private List<Store.Row> rowsOf(long list, int most) {
    return batch.scan(RowKeys.expected(list), RowKeys.expected(list + 1), most, Integer.MAX_VALUE);
  }

  private static Listed decode(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), Listed.class);
  }
}
