package dev.allot.replication;

import dev.allot.env.Room;
import dev.allot.env.Store;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An owner's handle on one shard: an ordered key-value space of its own, copied on three or four
 * disks.
 *
 * <p>When it opens, it holds every batch that any earlier owner committed, and everything readable
 * in it is committed. Reads see appended batches at once, committed or not.
 *
 * <p>If the disk fails, reads find nothing and appends are ignored, and the log closes at the end
 * of that turn.
 */
public interface ShardLog {
  /** New work is refused past this much that is not yet committed. */
  long WINDOW_BYTES = 16 << 20;

  /** The term in which it opened, which is higher than that of any earlier log of this shard. */
  long term();

  byte @Nullable [] get(byte[] key);

  /** See {@link dev.allot.env.Store#scan}. Keys are under 1 KiB and never start with 0xff. */
  List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes);

  /** See {@link dev.allot.env.Store#peek}. */
  @Nullable List<Store.Row> peek(Store.Read read);

  /** See {@link dev.allot.env.Store#warm}. It does not call back once the log has closed. */
  void warm(List<Store.Read> reads, Runnable then);

  /** See {@link dev.allot.env.Store#fetch}. It does not call back once the log has closed. */
  void fetch(List<byte[]> keys, Consumer<List<Store.Row>> onFound);

  /** The same for {@link dev.allot.env.Store#snapshot}. Null unless the log is {@link #live}. */
  Store.@Nullable Snapshot snapshot(byte[] from, byte[] to);

  /**
   * Appends an atomic batch. Calls back, in order, once it is synced on three replicas, or never if
   * the log closes first; the batch may then still take effect.
   *
   * <p>An empty batch writes nothing, but still proves that no later owner had opened the shard
   * when it was appended, which makes a read linearizable.
   *
   * <p>A batch that is too large to send is not written, and quarantines the shard.
   */
  void append(List<Change> batch, Runnable onCommitted);

  /**
   * False while fewer than three replicas are in reach and keep up, so that new work is refused.
   */
  boolean writable();

  /** False once reads find nothing and appends are ignored. */
  boolean live();

  /** That of the fullest of its disks. */
  Room room();

  /** Names the disk that has no room for new tasks, or is null if all have. */
  @Nullable String fullDisk();

  /**
   * Stops the shard, whose state in memory may be wrong, and nothing else. The log ignores appends
   * from now on, closes at the end of the turn, and after a pause opens again in a new term.
   */
  void quarantine(RuntimeException error);

  /** Told when this peer starts and stops owning a shard. */
  interface Listener {
    void opened(int shard, ShardLog log);

    /** Never called from inside a call on the log. */
    void closed(int shard);
  }
}
