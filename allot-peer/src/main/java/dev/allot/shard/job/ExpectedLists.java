package dev.allot.shard.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * The {@link Expected} tasks of large gaps, with a row for each, as a job's notes are written with
 * every change of its counts. The notes name the list for as long as it has a row. A list has the
 * number of one of the job's queues, so no later use of the name meets it.
 */
final class ExpectedLists {
  private static final int ROWS_PER_PAGE = 500;

  private record Entry(JobRef job, Expected task) {}

  private final ShardBatch batch;
  private final Runnable flush;
  private long nextToSweep;

  ExpectedLists(ShardBatch batch, Runnable flush) {
    this.batch = batch;
    this.flush = flush;
  }

  void add(long list, JobRef job, List<Expected> tasks) {
    for (Expected task : tasks) {
      byte[] key = RowKeys.expected(list, placeOf(task));
      Entry had = batch.get(key, Entry.class);
      if (had == null || had.task().twins() < task.twins()) {
        batch.put(key, new Entry(job, task));
      }
    }
  }

  /** Answers whether the list is then empty. */
  boolean strikeOff(long list, List<Expected> tasks) {
    flush.run();
    for (Expected task : tasks) {
      byte[] key = RowKeys.expected(list, placeOf(task));
      Entry had = batch.get(key, Entry.class);
      if (had != null && had.task().equals(task)) {
        batch.delete(key);
      }
    }
    return rowsOf(list, 0, tasks.size() + 1).stream().allMatch(row -> batch.latest(row) == null);
  }

  Expected.Page page(long list, long from) {
    flush.run();
    List<Store.Row> rows = rowsOf(list, from, ROWS_PER_PAGE + 1);
    return new Expected.Page(
        rows.stream().limit(ROWS_PER_PAGE).map(row -> decode(row).task()).toList(),
        rows.size() > ROWS_PER_PAGE ? Long.valueOf(placeOf(decode(rows.getLast()).task())) : null);
  }

  /** Deletes a page of a list whose job has gone. Answers false once it has looked at all lists. */
  boolean sweepSome(BiPredicate<JobRef, Long> inUse) {
    flush.run();
    List<Store.Row> first =
        batch.scan(RowKeys.expected(nextToSweep, 0), RowKeys.expected(Long.MAX_VALUE, 0), 1, 1);
    if (first.isEmpty()) {
      nextToSweep = 0;
      return false;
    }
    long list = RowKeys.listOfExpected(first.getFirst().key());
    if (inUse.test(decode(first.getFirst()).job(), list)) {
      nextToSweep = list + 1;
    } else {
      rowsOf(list, 0, ROWS_PER_PAGE).forEach(batch::delete);
    }
    return true;
  }

  private List<Store.Row> rowsOf(long list, long from, int most) {
    return batch.scan(
        RowKeys.expected(list, from), RowKeys.expected(list + 1, 0), most, Integer.MAX_VALUE);
  }

  /** A task that is refused again and again, under new keys, has one row. */
  private static long placeOf(Expected task) {
    String key = task.twins() == 1 ? "" : requireNonNullElse(task.key(), "");
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(task.digest())
        .putString(key, UTF_8)
        .hash()
        .asLong();
  }

  private static Entry decode(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), Entry.class);
  }
}
