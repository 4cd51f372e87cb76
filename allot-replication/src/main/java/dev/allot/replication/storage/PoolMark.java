package dev.allot.replication.storage;

import com.google.common.primitives.Longs;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.util.List;

/**
 * The row that names a store's pool. Terms and ids mean nothing outside their pool, so another
 * pool's shards would pass for later copies of this one's, and replace them.
 */
public final class PoolMark {
  private static final byte[] KEY = {-1, -1, 'P'};
  private static final long UNKNOWN_POOL = 0;

  private final Store store;
  private long pool;
  private boolean newDisk;
  private State state = State.UNREAD;

  private enum State {
    UNREAD,
    UNMARKED,
    OWN,
    FOREIGN
  }

  public PoolMark(Store store) {
    this.store = store;
  }

  /** {@code asNewDisk} says that nothing else in the data folder knew the pool. */
  public void joined(long poolId, boolean asNewDisk) {
    pool = poolId;
    newDisk = asNewDisk;
  }

  /** Call it when the store may have lost writes. */
  void forget() {
    state = foreign() ? state : State.UNREAD;
  }

  boolean foreign() {
    return state == State.FOREIGN;
  }

  void beforeRead() {
    if (state == State.UNREAD) {
      state = read();
    }
    if (foreign()) {
      throw new DiskException("its store holds the shards of another pool", false, null);
    }
  }

  void beforeWrite() {
    beforeRead();
    if (state == State.UNMARKED) {
      write(pool);
      state = State.OWN;
    }
  }

  private State read() {
    if (!store.exists()) {
      return State.UNMARKED;
    }
    byte[] row = store.get(KEY);
    if (row != null) {
      return Longs.fromByteArray(row) == pool ? State.OWN : State.FOREIGN;
    }
    // A store from before data format 4 has only the rest of its folder to vouch for it.
    if (!newDisk || store.scan(new byte[] {0}, new byte[] {-1, -1}, 1, 1).isEmpty()) {
      return State.UNMARKED;
    }
    write(UNKNOWN_POOL);
    store.sync(() -> {});
    return State.FOREIGN;
  }

  private void write(long poolId) {
    store.write(List.of(Mutation.put(KEY, Longs.toByteArray(poolId))));
  }
}
