package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.WaitKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jobs that have waited for a job's success, so that its rerun can bring them along. */
public final class Successors {

  /** A reader gets one more, if there are more. */
  public static final int MOST_READ = 10_000;

  private static final int ROWS_PER_DELETION = 500;

  /**
   * A job that has waited. Its name is empty for the tasks of its lane that have no job.
   *
   * @param kind {@code EACH} if any of its tasks has waited in that way
   * @param cancelled whether some of its tasks were told that the job had failed
   */
  public record Successor(JobRef job, WaitKind kind, boolean cancelled) {}

  /** A job's record, with its successors. */
  public record Node(RecordRow record, List<Successor> successors) {}

  private final ShardBatch batch;
  private final RecordStore records;

  Successors(ShardBatch batch, RecordStore records) {
    this.batch = batch;
    this.records = records;
  }

  void note(Letter.Follow follow, Letter.@Nullable Verdict verdict) {
    JobRef follower = follow.follower();
    WaitKind kind = follow.on().kind();
    if (kind != WaitKind.SUCCESS && kind != WaitKind.EACH) {
      return;
    }
    byte[] key = RowKeys.successor(follow.on().ref(), follower.lane(), follower.job());
    Successor known = batch.get(key, Successor.class);
    boolean same = known != null && known.job().equals(follower);
    boolean cancelled =
        (verdict != null && verdict.failure() != null)
            || (same && requireNonNull(known).cancelled());
    boolean byItem =
        kind == WaitKind.EACH || (same && requireNonNull(known).kind() == WaitKind.EACH);
    Successor now = new Successor(follower, byItem ? WaitKind.EACH : kind, cancelled);
    if (!now.equals(known)) {
      batch.put(key, now);
    }
  }

  /** Null if no job has the name. */
  public @Nullable Node read(JobRef name) {
    RecordRow record = records.rowNamed(name);
    return record == null
        ? null
        : new Node(
            record,
            rowsOf(record.ref(), MOST_READ + 1).stream()
                .map(row -> Codec.PLAIN.decode(row.value(), Successor.class))
                .toList());
  }

  /** Deletes some of a job that has no record any more, and answers whether that was all. */
  boolean deleteSome(JobRef job) {
    List<Store.Row> rows = rowsOf(job, ROWS_PER_DELETION);
    rows.forEach(batch::delete);
    return rows.size() < ROWS_PER_DELETION;
  }

  private List<Store.Row> rowsOf(JobRef job, int most) {
    return records.scan(
        RowKeys.successor(job, 0, ""), RowKeys.successor(job, Integer.MAX_VALUE, ""), most);
  }
}
