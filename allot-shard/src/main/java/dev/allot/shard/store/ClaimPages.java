package dev.allot.shard.store;

import com.google.common.collect.Lists;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the claims of a snapshot that would be too large for one batch. The pages go first, into
 * the rows that the last such snapshot does not use, and count once the snapshot follows them.
 */
public final class ClaimPages {
  private static final int CLAIMS_PER_PAGE = 500;

  private ClaimPages() {}

  /** Which pages belong to the snapshot of this sequence. */
  record Index(long sequence, boolean odd, int pages) {}

  record Page(List<Claim> claims) {}

  public static void write(ShardBatch batch, long sequence, List<Claim> claims) {
    Index last = batch.get(RowKeys.claimPages(), Index.class);
    boolean odd = last != null && !last.odd();
    List<List<Claim>> pages = Lists.partition(claims, CLAIMS_PER_PAGE);
    for (int page = 0; page < pages.size(); page++) {
      batch.putAhead(RowKeys.claimPage(odd, page), new Page(pages.get(page)));
    }
    batch.put(RowKeys.claimPages(), new Index(sequence, odd, pages.size()));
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

  /** Empty if that snapshot holds its claims itself. */
  public static List<Claim> read(ShardBatch batch, long sequence) {
    Index index = batch.get(RowKeys.claimPages(), Index.class);
    List<Claim> claims = new ArrayList<>();
    for (int page = 0;
        index != null && index.sequence() == sequence && page < index.pages();
        page++) {
      byte[] row = batch.read(RowKeys.claimPage(index.odd(), page));
      if (row == null) {
        throw batch.rowMissing();
      }
      claims.addAll(Codec.PLAIN.decode(row, Page.class).claims());
    }
    return claims;
  }
}
