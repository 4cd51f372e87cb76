package dev.allot.replication.storage;

import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Store;
import dev.allot.replication.state.RowBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The store as all of a peer's shards share it: one write and one sync for each turn.
 *
 * <p>Reads may throw {@link DiskException}, so every way into replication passes {@link #guard}.
 * From a fault until the end of that turn nothing is written and no sync calls back. Then the
 * listener discards all that was remembered of the disk.
 */
public final class GroupCommit {
  /** The store keeps what it has not synced in the heap, and a disk can be slower than a link. */
  private static final long MOST_UNSYNCED_BYTES = 128 << 20;

  /** More than this is synced even if nobody waits for it, so that it stops counting. */
  private static final long MOST_UNAWAITED_BYTES = 1 << 20;

  private final Context context;
  private final Store store;
  private final PoolMark mark;
  private final Consumer<DiskException> onFault;
  private List<Mutation> unwritten = new ArrayList<>();
  private List<Runnable> awaitingSync = new ArrayList<>();
  private boolean scheduled;
  private boolean faulted;
  private int faults;
  private long unawaitedBytes;
  private long syncingBytes;

  public GroupCommit(Context context, PoolMark mark, Consumer<DiskException> onFault) {
    this.mark = mark;
    this.context = context;
    this.store = context.store();
    this.onFault = onFault;
  }

  public boolean faulted() {
    return faulted;
  }

  /** If so, the shards must take no more writes that can wait, or be fetched later. */
  public boolean backlogged() {
    return unawaitedBytes + syncingBytes > MOST_UNSYNCED_BYTES;
  }

  /** Whether there can be anything to read. Asking does not open the store. */
  boolean exists() {
    return !unwritten.isEmpty() || store.exists();
  }

  public byte @Nullable [] get(byte[] key) {
    return readable().get(key);
  }

  public List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    return readable().scan(from, to, maxRows, maxBytes);
  }

  public Store.Snapshot snapshot(byte[] from, byte[] to) {
    return readable()
        .snapshot(from, to)
        .through(onFound -> rows -> guard(() -> onFound.accept(rows)));
  }

  public @Nullable List<Store.Row> peek(Store.Read read) {
    return readable().peek(read);
  }

  public void warm(List<Store.Read> reads, Runnable then) {
    readable().warm(reads, () -> guard(then));
  }

  public void fetch(List<byte[]> keys, Consumer<List<Store.Row>> onFound) {
    readable().fetch(keys, rows -> guard(() -> onFound.accept(rows)));
  }

  public <T> void read(Function<Store.Reader, T> reading, Consumer<T> onRead) {
    readable().read(reading, found -> guard(() -> onRead.accept(found)));
  }

  /** What is added between two reads is atomic. */
  void add(Mutation mutation) {
    unwritten.add(mutation);
    unawaitedBytes += RowBytes.of(mutation.key(), mutation.value());
    schedule();
  }

  void addAll(List<Mutation> mutations) {
    unwritten.addAll(mutations);
    unawaitedBytes += RowBytes.of(mutations);
    schedule();
  }

  public void afterSync(Runnable action) {
    awaitingSync.add(action);
    schedule();
  }

  public void guard(Runnable action) {
    if (faulted) {
      return;
    }
    try {
      action.run();
    } catch (DiskException e) {
      fault(e);
    }
  }

  public void fault(DiskException cause) {
    if (faulted) {
      return;
    }
    faulted = true;
    faults++;
    context
        .loop()
        .atEndOfTurn(
            () -> {
              unwritten = new ArrayList<>();
              awaitingSync = new ArrayList<>();
              unawaitedBytes = 0;
              syncingBytes = 0;
              scheduled = false;
              faulted = false;
              mark.forget();
              onFault.accept(cause);
            });
  }

  private Store readable() {
    mark.beforeRead();
    write();
    return store;
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      context.loop().atEndOfTurn(() -> guard(this::commit));
    }
  }

  private void write() {
    if (!unwritten.isEmpty() && !faulted) {
      List<Mutation> mutations = unwritten;
      unwritten = new ArrayList<>(mutations.size());
      mark.beforeWrite();
      store.write(mutations);
    }
  }

  private void commit() {
    scheduled = false;
    write();
    if (awaitingSync.isEmpty() && unawaitedBytes <= MOST_UNAWAITED_BYTES) {
      return;
    }
    List<Runnable> actions = awaitingSync;
    awaitingSync = new ArrayList<>();
    int faultsBefore = faults;
    long bytes = unawaitedBytes;
    unawaitedBytes = 0;
    syncingBytes += bytes;
    store.sync(
        () -> {
          syncingBytes -= faults == faultsBefore ? bytes : 0;
          for (int i = 0; i < actions.size() && faults == faultsBefore; i++) {
            guard(actions.get(i));
          }
        });
  }
}
