package dev.allot.replication.storage;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.view.Ancestry;
import dev.allot.view.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row that names a store's pool, and the history of views that it was written in. Terms and ids
 * mean nothing outside those, so other shards would pass for later copies, and replace these.
 */
public final class PoolMark {
  private static final byte[] KEY = {-1, -1, 'P'};

  private final Store store;
  private @Nullable Origin present;
  private long formerPool;
  private List<Long> refoundedFrom = List.of();
  private boolean read;
  private @Nullable Origin stored;
  private @Nullable String foreign;

  /** No row of the store is of a later view than this. */
  record Origin(long pool, Ancestry ancestry) {}

  public PoolMark(Store store) {
    this.store = store;
  }

  /** A store from before data format 4 has no mark, and only {@code formerPool} to speak for it. */
  public void viewChanged(View view, long formerPool, List<Long> refoundedFrom) {
    this.refoundedFrom = refoundedFrom;
    present = new Origin(view.pool(), view.ancestry());
    this.formerPool = formerPool;
  }

  /** Call it when the store may have lost writes. */
  void forget() {
    read = foreign != null;
  }

  /** What the store holds in place of this pool's shards, or null if nothing. */
  @Nullable String foreign() {
    return foreign;
  }

  void beforeRead() {
    if (!read) {
      byte[] row = store.exists() ? store.get(KEY) : null;
      stored = row == null ? null : Replica.decode(row, Origin.class);
      if (stored == null && !isOwn(formerPool) && holdsShards()) {
        // Once the rest of the folder is this pool's, it could come to speak for the store.
        write(new Origin(formerPool, Ancestry.NONE));
        store.sync(() -> {});
      }
      foreign = judge(requireNonNull(present));
      read = true;
    }
    if (foreign != null) {
      throw new DiskException("its store holds " + foreign, false, null);
    }
  }

  void beforeWrite() {
    beforeRead();
    if (!requireNonNull(present).equals(stored)) {
      write(present);
    }
  }

  private void write(Origin origin) {
    store.write(List.of(Mutation.put(KEY, Codec.PLAIN.encode(origin))));
    stored = origin;
  }

  private @Nullable String judge(Origin own) {
    if (stored == null) {
      return null;
    }
    if (!isOwn(stored.pool())) {
      return "the shards of another pool";
    }
    return stored.ancestry().partsFrom(own.ancestry())
        ? "shards that were left out of a restore"
        : null;
  }

  private boolean isOwn(long pool) {
    return pool == requireNonNull(present).pool() || refoundedFrom.contains(pool);
  }

  private boolean holdsShards() {
    return store.exists() && !store.scan(new byte[] {0}, new byte[] {-1, -1}, 1, 1).isEmpty();
  }
}
