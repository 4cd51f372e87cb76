package dev.allot.shard.record;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which jobs each job waits for. A request enters its waits before it looks for a cycle, so of two
 * that close one at the same moment, at least one sees it.
 */
public final class WaitGraph {
  /** One request may add a million to a job. */
  static final int PER_STEP = 2_000;

  private static final long CONFIRMED = 0;
  private static final int ROWS_PER_DELETION = 500;

  /**
   * @param endings its job's, at the time
   * @param request the one that entered it and may still withdraw it, or {@link #CONFIRMED}
   */
  private record Edge(JobRef awaited, long endings, long request) {}

  /** {@code moreAfter} is null on the last. */
  public record Page(List<JobRef> jobs, @Nullable JobRef moreAfter) {}

  private final ShardBatch batch;
  private final RecordStore records;

  WaitGraph(ShardBatch batch, RecordStore records) {
    this.batch = batch;
    this.records = records;
  }

  /** Answers whether any of the waits is one that no stored task is known to have. */
  boolean add(JobRecord record, long request, List<JobRef> awaited) {
    boolean anyNew = false;
    for (JobRef job : awaited) {
      if (!isConfirmed(record, batch.get(keyOf(record, job), Edge.class))) {
        batch.put(keyOf(record, job), new Edge(job, record.endings, request));
        anyNew = true;
      }
    }
    return anyNew;
  }

  void settle(JobRecord record, long request, List<JobRef> awaited, boolean stored) {
    for (JobRef job : awaited) {
      Edge edge = batch.get(keyOf(record, job), Edge.class);
      if (stored && !isConfirmed(record, edge)) {
        batch.put(keyOf(record, job), new Edge(job, record.endings, CONFIRMED));
      } else if (!stored && edge != null && edge.request() == request) {
        batch.delete(keyOf(record, job));
      }
    }
  }

  private static boolean isConfirmed(JobRecord record, @Nullable Edge edge) {
    return edge != null && edge.endings() == record.endings && edge.request() == CONFIRMED;
  }

  /** The names of the jobs that must end before the one with this name can. */
  public Page awaitedBy(JobRef name, @Nullable JobRef after, int most) {
    JobRecord record = records.named(name);
    if (record == null || record.over()) {
      return new Page(List.of(), null);
    }
    byte[] from =
        after == null ? RowKeys.edge(record.ref, 0, "") : RowKeys.justAfter(keyOf(record, after));
    List<Edge> edges =
        rowsOf(record.ref, from, most).stream()
            .map(row -> Codec.PLAIN.decode(row.value(), Edge.class))
            .toList();
    return new Page(
        Stream.concat(
                edges.stream().filter(edge -> edge.endings() == record.endings).map(Edge::awaited),
                Stream.ofNullable(record.ownRerun()).map(JobRef::name))
            .toList(),
        edges.size() < most ? null : edges.getLast().awaited());
  }

  /** Deletes some waits of a job that has no record any more, and answers whether that was all. */
  boolean deleteSome(JobRef job) {
    List<Store.Row> rows = rowsOf(job, RowKeys.edge(job, 0, ""), ROWS_PER_DELETION);
    rows.forEach(batch::delete);
    return rows.size() < ROWS_PER_DELETION;
  }

  private List<Store.Row> rowsOf(JobRef job, byte[] from, int most) {
    return records.scan(from, RowKeys.edge(job, Integer.MAX_VALUE, ""), most);
  }

  private static byte[] keyOf(JobRecord record, JobRef awaited) {
    return RowKeys.edge(record.ref, awaited.lane(), awaited.job());
  }
}
