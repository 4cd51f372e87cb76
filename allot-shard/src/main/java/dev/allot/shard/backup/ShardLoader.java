package dev.allot.shard.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.env.Store;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Mint;
import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.state.Journal;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.view.PoolConfig;
import dev.allot.view.ShardRestore;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a shard's log, in place of a {@link dev.allot.shard.Shard}, while its rows come from a
 * backup. It takes only a shard that is empty, so a restore never overwrites anything. Its progress
 * is a row of each batch, from which a new owner goes on.
 */
public final class ShardLoader {
  private static final int BYTES_WIPED_AT_ONCE = 256 << 10;

  private final int shard;
  private final ShardLog log;
  private final ShardBatch batch;
  private boolean wiping;

  /** {@code writeOff} is null until the shard is sealed. A backup of 0 is none. */
  private record Progress(
      long backup, long snapshot, int pages, boolean complete, @Nullable WriteOff writeOff) {}

  public ShardLoader(int shard, ShardLog log) {
    this.shard = shard;
    this.log = log;
    batch = new ShardBatch(log, () -> {});
  }

  /** The journal as a shard must take it. The first batch after a restore makes that last. */
  public static List<ShardRecord> adopt(int shard, ShardBatch batch, Journal journal, Mint mint) {
    Progress progress = batch.get(RowKeys.restore(), Progress.class);
    if (progress == null) {
      return journal.records();
    }
    batch.delete(RowKeys.restore());
    journal.startOverAtOnce();
    return requireNonNull(progress.writeOff()).applyTo(shard, journal.records(), mint);
  }

  /** Whether the shard must not serve yet. */
  public boolean needed(PoolConfig poolConfig) {
    Progress progress = progress();
    if (progress == null) {
      return poolConfig.awaitsBackup(shard)
          && batch.scan(RowKeys.beforeAll(), RowKeys.afterAll(), 1, 1).isEmpty();
    }
    return poolConfig.awaitsBackup(shard) || obsolete(poolConfig);
  }

  /** Whether it has rows of a restore that was given up, or that can never be completed. */
  private boolean obsolete(PoolConfig poolConfig) {
    Progress progress = progress();
    ShardRestore restore = poolConfig.restoreOf(shard);
    return progress != null
        && (restore == null
            || restore.backup() != progress.backup()
            || (!restore.pending() && progress.writeOff() == null));
  }

  /** Begins to delete its rows if they are obsolete, and calls back once they are gone. */
  public void wipeIfObsolete(PoolConfig poolConfig, Runnable onWiped) {
    if (!wiping && obsolete(poolConfig)) {
      wiping = true;
      wipeSome(RowKeys.beforeAll(), onWiped);
    }
  }

  private void wipeSome(byte[] from, Runnable onWiped) {
    List<Store.Row> rows =
        batch.scan(from, RowKeys.afterAll(), Integer.MAX_VALUE, BYTES_WIPED_AT_ONCE);
    if (rows.isEmpty()) {
      batch.delete(RowKeys.restore());
      commit(
          () -> {
            wiping = false;
            onWiped.run();
          });
    } else {
      rows.forEach(batch::delete);
      // What is left is of no use even if the same backup is tried again.
      batch.put(RowKeys.restore(), new Progress(0, 0, 0, false, null));
      commit(() -> wipeSome(RowKeys.justAfter(rows.getLast().key()), onWiped));
    }
  }

  /** Whether it can take a call now. */
  public boolean writable() {
    return !wiping && log.writable();
  }

  public ShardLog log() {
    return log;
  }

  /**
   * Takes a page if it is the next, and answers with how many it has. Throws {@link ApiException}.
   */
  public void load(long backup, SnapshotPage page, IntConsumer reply) {
    Progress progress =
        requireNonNullElse(progress(), new Progress(backup, page.snapshot(), 0, false, null));
    if (page.shard() != shard || page.snapshot() != progress.snapshot()) {
      throw ApiException.invalid("rows: this page is of another shard or backup");
    }
    if (batch.fullDisk() != null) {
      throw new ApiException(
          ApiError.Code.LANE_FULL, batch.fullDisk() + ", so it takes no more rows");
    }
    boolean due = page.number() == progress.pages();
    if (due) {
      page.rows().stream().limit(1).forEach(this::extend);
      page.rows().stream()
          .skip(1)
          .forEach(row -> batch.add(new Change(row.key(), null, row.value())));
      batch.put(
          RowKeys.restore(),
          new Progress(backup, page.snapshot(), page.number() + 1, page.last(), null));
    }
    commit(() -> reply.accept(progress.pages() + (due ? 1 : 0)));
  }

  private void extend(Store.Row row) {
    byte[] start = batch.read(row.key());
    batch.add(
        new Change(
            row.key(), start, start == null ? row.value() : Bytes.concat(start, row.value())));
  }

  /**
   * Stores its {@link WriteOff}, and answers with what that needs minted. Throws {@link
   * ApiException}.
   */
  public void seal(List<Counter> border, LongConsumer reply) {
    Progress progress = progress();
    if (progress == null || !progress.complete()) {
      throw new ApiException(
          ApiError.Code.CONFLICT, "shard " + shard + " has not been sent all its pages");
    }
    WriteOff writeOff = WriteOff.of(shard, new Journal(batch).records(), border);
    batch.put(
        RowKeys.restore(),
        new Progress(progress.backup(), progress.snapshot(), progress.pages(), true, writeOff));
    commit(() -> reply.accept(writeOff.toMintMs()));
  }

  /** Runs the action once all that it has written is on three disks. */
  public void commit(Runnable then) {
    batch.afterCommit(then);
    batch.append();
  }

  private @Nullable Progress progress() {
    return batch.get(RowKeys.restore(), Progress.class);
  }
}
