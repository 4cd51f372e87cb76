package dev.allot.shard.state;

import static java.util.Objects.requireNonNullElse;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.store.ClaimPages;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.TaskRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores a shard's in-memory state as a snapshot and the records since. A new snapshot starts over
 * at the first row, so nothing is ever deleted, and a takeover reads an amount that the backlog
 * does not change.
 */
public final class Journal {
  private static final int MIN_BYTES_BETWEEN_SNAPSHOTS = 32 << 10;
  private static final int SNAPSHOTS_WORTH_BETWEEN = 4;
  private static final int ROWS_PER_READ = 512;
  private static final int BYTES_READ_IN_A_STEP = 256 << 10;
  private static final int RESTORED_IN_A_STEP = 1_000;

  /**
   * More changes than this go in the pages of a snapshot, so that no batch is too large to send.
   */
  private static final int MAX_RECORD_BYTES = 2 << 20;

  private final ShardBatch batch;

  /** The rows by place, which saves reading them to overwrite them. */
  private final List<byte[]> written = new ArrayList<>();

  // What has been read, until it is restored.
  private final List<ShardRecord> records = new ArrayList<>();
  private final Deque<byte[]> unreadPages = new ArrayDeque<>();
  private final SequencedMap<Long, QueueRow> queues = new LinkedHashMap<>();
  private final SequencedMap<TaskRef, Claim> claims = new LinkedHashMap<>();

  private @Nullable PagedSnapshot snapshot;
  private boolean outdated;
  private long sequence;
  private int place = -1;

  /** Each term begins a snapshot. */
  private long bytesUntilSnapshot;

  public Journal(ShardBatch batch) {
    this.batch = batch;
  }

  /** Answers whether it has read all. */
  public boolean readSome() {
    for (int bytes = 0; bytes < BYTES_READ_IN_A_STEP; ) {
      int more = unreadPages.isEmpty() ? readRecords() : readPage();
      if (more == 0) {
        return true;
      }
      bytes += more;
    }
    return false;
  }

  /** Rows past the last record are from before the snapshot, which their sequence gives away. */
  private int readRecords() {
    int bytes = 0;
    for (Store.Row row :
        batch.scan(
            RowKeys.journal(place + 1),
            RowKeys.journal(Long.MAX_VALUE),
            ROWS_PER_READ,
            MIN_BYTES_BETWEEN_SNAPSHOTS)) {
      ShardRecord entry = Codec.PLAIN.decode(row.value(), ShardRecord.class);
      if (!unreadPages.isEmpty() || (place >= 0 && entry.sequence() != sequence + 1)) {
        break;
      }
      sequence = entry.sequence();
      unreadPages.addAll(++place == 0 ? ClaimPages.of(batch, sequence) : List.of());
      written.add(row.value());
      records.add(entry);
      entry.shelvedQueues().forEach(queues::remove);
      entry.closedClaims().forEach(claims::remove);
      take(entry.queues(), entry.claims());
      bytes += row.value().length;
    }
    return bytes;
  }

  private int readPage() {
    byte[] row = batch.require(unreadPages.remove());
    ClaimPages.Page page = Codec.PLAIN.decode(row, ClaimPages.Page.class);
    take(requireNonNullElse(page.queues(), List.of()), page.claims());
    return row.length;
  }

  private void take(List<QueueRow> someQueues, List<Claim> someClaims) {
    someQueues.forEach(row -> queues.put(row.id(), row));
    someClaims.forEach(claim -> claims.put(claim.task(), claim));
  }

  /** Reads what is left. */
  public List<ShardRecord> records() {
    while (!readSome()) {}
    return records;
  }

  /** Gives a new state some of the queues and claims, and answers whether it has all. */
  public boolean restoreSome(ShardState state) {
    records.clear();
    for (int left = RESTORED_IN_A_STEP; left > 0; left--) {
      if (!queues.isEmpty()) {
        state.restore(queues.pollFirstEntry().getValue());
      } else if (!claims.isEmpty()) {
        state.restore(claims.pollFirstEntry().getValue());
      } else {
        return true;
      }
    }
    return false;
  }

  /** For a state that was not made from the records as they are, so that none may follow them. */
  public void startOverAtOnce() {
    outdated = true;
  }

  /** Puts the state's changes in the batch, and returns them. */
  public ShardRecord write(ShardState state) {
    ShardRecord changes = state.takeChanges(++sequence);
    byte[] row = Codec.PLAIN.encode(changes);
    outdated |= !changes.retiredLanes().isEmpty() || row.length > MAX_RECORD_BYTES;
    if (snapshot == null && (outdated || bytesUntilSnapshot <= 0)) {
      if (!PagedSnapshot.isNeededFor(state)) {
        startOver(List.of(state.snapshot(sequence)), 0);
        return changes;
      }
      snapshot = new PagedSnapshot(state, batch);
    }
    if (snapshot != null && snapshot.goOn(changes, outdated)) {
      startOver(snapshot.finish(sequence), snapshot.bytes());
    } else {
      store(++place, row);
      bytesUntilSnapshot -= row.length;
    }
    return changes;
  }

  private void startOver(List<ShardRecord> first, long pagedBytes) {
    snapshot = null;
    outdated = false;
    place = -1;
    first.forEach(entry -> store(++place, Codec.PLAIN.encode(entry)));
    sequence = first.getLast().sequence();
    long bytes = pagedBytes + written.getFirst().length;
    bytesUntilSnapshot = Math.max(MIN_BYTES_BETWEEN_SNAPSHOTS, SNAPSHOTS_WORTH_BETWEEN * bytes);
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
