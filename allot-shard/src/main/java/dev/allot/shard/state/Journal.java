package dev.allot.shard.state;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.store.ClaimPages;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a shard's in-memory state as a snapshot and the records since. A new snapshot starts over
 * at the first row, so nothing is ever deleted, and a takeover reads an amount that the backlog
 * does not change.
 */
public final class Journal {
  private static final int MIN_BYTES_BETWEEN_SNAPSHOTS = 32 << 10;
  private static final int SNAPSHOTS_WORTH_BETWEEN = 4;
  private static final int ROWS_PER_READ = 512;

  /** Nothing bounds the number of claims, so those of a larger record go in {@link ClaimPages}. */
  private static final int MAX_BYTES_WITH_CLAIMS = 2 << 20;

  private final ShardBatch batch;

  /** The rows written in this term, by place, which saves reading them to overwrite them. */
  private final List<byte[]> written = new ArrayList<>();

  private long sequence;
  private int place;
  private long bytesUntilSnapshot;

  public Journal(ShardBatch batch) {
    this.batch = batch;
  }

  /** Rows past the last record are from before the snapshot, which their sequence gives away. */
  public List<ShardRecord> read() {
    List<ShardRecord> records = new ArrayList<>();
    while (true) {
      List<Store.Row> rows =
          batch.scan(
              RowKeys.journal(records.size()),
              RowKeys.journal(Long.MAX_VALUE),
              ROWS_PER_READ,
              MIN_BYTES_BETWEEN_SNAPSHOTS);
      for (Store.Row row : rows) {
        ShardRecord entry = Codec.PLAIN.decode(row.value(), ShardRecord.class);
        if (!records.isEmpty() && entry.sequence() != sequence + 1) {
          return records;
        }
        sequence = entry.sequence();
        List<Claim> paged = records.isEmpty() ? ClaimPages.read(batch, sequence) : List.of();
        records.add(paged.isEmpty() ? entry : entry.withClaims(paged));
      }
      if (rows.isEmpty()) {
        return records;
      }
    }
  }

  /**
   * Puts the state's changes in the batch, and returns them. A term's first record is a snapshot.
   */
  public ShardRecord write(ShardState state) {
    ShardRecord changes = state.takeChanges(++sequence);
    if (bytesUntilSnapshot > 0 && changes.retiredLanes().isEmpty()) {
      byte[] row = Codec.PLAIN.encode(changes);
      if (row.length <= MAX_BYTES_WITH_CLAIMS) {
        store(++place, row);
        bytesUntilSnapshot -= row.length;
        return changes;
      }
    }
    place = 0;
    ShardRecord snapshot = state.snapshot(sequence);
    byte[] row = Codec.PLAIN.encode(snapshot);
    bytesUntilSnapshot =
        Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, (long) SNAPSHOTS_WORTH_BETWEEN * row.length);
    if (row.length > MAX_BYTES_WITH_CLAIMS) {
      ClaimPages.write(batch, sequence, snapshot.claims());
      row = Codec.PLAIN.encode(snapshot.withClaims(List.of()));
    }
    store(place, row);
    return changes;
  }

  private void store(int at, byte[] row) {
    byte[] key = RowKeys.journal(at);
    if (at == written.size()) {
      batch.add(new Change(key, batch.read(key), row));
      written.add(row);
    } else {
      batch.add(new Change(key, written.set(at, row), row));
    }
  }
}
