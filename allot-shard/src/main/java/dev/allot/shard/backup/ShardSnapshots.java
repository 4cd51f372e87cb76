package dev.allot.shard.backup;

import dev.allot.env.Context;
import dev.allot.env.Store;
import dev.allot.replication.ShardLog;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that backups are reading from one shard. Only its owner has them. One that is lost
 * or dropped costs its reader time, as it must begin that shard again.
 */
public final class ShardSnapshots {
  /** More backups than this at once take each other's snapshots, and may all fail. */
  private static final int MOST_OPEN = 32;

  private final int shard;
  private final ShardLog log;
  private final ShardBatch batch;
  private final Runnable flush;
  private final Context context;

  /** The one that was read last comes last. */
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();

  private record Open(ShardSnapshot snapshot, long readAtMs) {}

  /** An encoded {@link SnapshotPage}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Read(long snapshot, byte[] page, boolean last) {}

  /** {@code flush} appends the open batch. */
  public ShardSnapshots(
      int shard, ShardLog log, ShardBatch batch, Runnable flush, Context context) {
    this.shard = shard;
    this.log = log;
    this.batch = batch;
    this.flush = flush;
    this.context = context;
  }

  /** Takes a snapshot, and answers with its first page once all that it holds is committed. */
  public void begin(Consumer<@Nullable Read> reply) {
    flush.run();
    Store.Snapshot rows = log.snapshot(RowKeys.beforeAll(), RowKeys.afterAll());
    if (rows == null) {
      reply.accept(null);
      return;
    }
    long id = context.random().nextLong();
    open.put(id, new Open(new ShardSnapshot(rows, shard, id), context.loop().nowMs()));
    if (open.size() > MOST_OPEN) {
      open.pollFirstEntry().getValue().snapshot().close();
    }
    batch.afterCommit(() -> read(id, 0, reply));
  }

  /** Answers with null if the snapshot is gone. */
  public void read(long id, int page, Consumer<@Nullable Read> reply) {
    Open found = open.get(id);
    if (found == null || !found.snapshot().has(page)) {
      reply.accept(null);
      return;
    }
    open.putLast(id, new Open(found.snapshot(), context.loop().nowMs()));
    found
        .snapshot()
        .read(
            page,
            encoded ->
                reply.accept(
                    encoded == null ? null : new Read(id, encoded.page(), encoded.last())));
  }

  public void tick() {
    open.values()
        .removeIf(each -> context.loop().nowMs() - each.readAtMs() > Store.Snapshot.MOST_IDLE_MS);
  }
}
