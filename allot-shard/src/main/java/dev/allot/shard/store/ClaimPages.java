package dev.allot.shard.store;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ShardRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the claims and queues of a snapshot that would be too large for one step. The pages go
 * first, into the rows that the last such snapshot does not use, and count once the snapshot
 * follows them.
 */
public final class ClaimPages {
  public static final int ENTRIES = 500;

  /** Which pages belong to the snapshot of this sequence. */
  record Index(long sequence, boolean odd, int pages) {}

  /** What it has replaces what earlier pages have of the same task or queue. */
  public record Page(List<Claim> claims, @Since(8) @Nullable List<QueueRow> queues) {}

  private final ShardBatch batch;
  private final boolean odd;
  private int pages;
  private long bytes;

  public ClaimPages(ShardBatch batch) {
    this.batch = batch;
    Index last = batch.get(RowKeys.claimPages(), Index.class);
    odd = last != null && !last.odd();
  }

  public void write(Page page) {
    byte[] row = Codec.PLAIN.encode(page);
    batch.putAhead(RowKeys.claimPage(odd, pages++), row);
    bytes += row.length;
  }

  public long bytes() {
    return bytes;
  }

  public void finish(long sequence) {
    batch.put(RowKeys.claimPages(), new Index(sequence, odd, pages));
  }

  /** The claims in any row of a shard, with those that it has outdated since. */
  public static List<Claim> claimsIn(Store.Row row) {
    if (RowKeys.isOfJournal(row.key())) {
      return Codec.PLAIN.decode(row.value(), ShardRecord.class).claims();
    }
    return RowKeys.isOfClaimPage(row.key())
        ? Codec.PLAIN.decode(row.value(), Page.class).claims()
        : List.of();
  }

  /** The keys of that snapshot's pages. It has none if it is small. */
  public static List<byte[]> of(ShardBatch batch, long sequence) {
    Index index = batch.get(RowKeys.claimPages(), Index.class);
    return index == null || index.sequence() != sequence
        ? List.of()
        : IntStream.range(0, index.pages())
            .mapToObj(page -> RowKeys.claimPage(index.odd(), page))
            .toList();
  }
}
