package dev.allot.env;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store on the peer's disk, opened on first use. Keys sort as unsigned bytes.
 *
 * <p>A write is atomic and can be read at once. A crash keeps a prefix of the writes, which
 * includes every synced one. Any call may throw {@link DiskException}.
 */
public interface Store {
  byte @Nullable [] get(byte[] key);

  /** Rows with {@code from <= key < to}, in order, until either limit is reached or passed. */
  List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes);

  /**
   * Runs a function of the rows, and of nothing else that changes, without holding up the loop. A
   * row that is written meanwhile may be found either way. If the store fails, it never calls back.
   */
  <T> void read(Function<Reader, T> reading, Consumer<T> onRead);

  /** Finds those of these rows that exist, as {@link #read} does. */
  default void fetch(List<byte[]> keys, Consumer<List<Row>> onFound) {
    read(
        rows -> {
          List<Row> found = new ArrayList<>(keys.size());
          for (byte[] key : keys) {
            byte[] value = rows.get(key);
            if (value != null) {
              found.add(new Row(key, value));
            }
          }
          return found;
        },
        onFound);
  }

  /** The same rows as {@link #get} or {@link #scan} would find, or null if that needs the disk. */
  @Nullable List<Row> peek(Read read);

  /**
   * Brings what these reads need into memory, where it stays for a while. If the store fails, it
   * never calls back.
   */
  void warm(List<Read> reads, Runnable then);

  /** The rows with {@code from <= key < to} as they are now, whatever is written later. */
  Snapshot snapshot(byte[] from, byte[] to);

  void write(List<Mutation> mutations);

  /**
   * Calls back, in order of asking, once every earlier write is durable. Waiting calls share one
   * sync. If the sync fails, the callback never runs.
   */
  void sync(Runnable onDurable);

  /**
   * Names who is told, in a turn of its own, of a failure that arose outside any call: a failed
   * sync, or damage that the store found by itself. Later calls throw, whether or not anyone
   * listens. It replaces the last listener.
   */
  void onFailure(Consumer<DiskException> listener);

  /**
   * Gives a store that has failed another try, as a restart would: unsynced writes may be lost, and
   * waiting syncs never call back. It returns false, and does nothing, if it needs none.
   */
  boolean reopen();

  /** Whether the disk holds a store, without opening it. */
  boolean exists();

  /** As last measured. Asking does not open the store. */
  Room room();

  /** About how much is still free when the room stops being ample. */
  long marginBytes();

  /** Names who is told, in a turn of its own, when {@link #room} changes. */
  void onRoomChanged(Runnable listener);

  /**
   * Sets a damaged store's files aside, and goes on with a prefix of its writes: all before the
   * torn end of its log, or else none. Waiting syncs never call back.
   */
  void salvage();

  /** Deletes what {@link #salvage} has set aside. */
  void discardDamaged();

  /**
   * Deletes the store, readable or not. Waiting syncs never call back. The next use starts empty.
   */
  void erase();

  /** Gives a row's value, or null if there is none. */
  interface Reader {
    byte @Nullable [] get(byte[] key);
  }

  /** It keeps overwritten rows on the disk, so the store closes one that nobody reads. */
  interface Snapshot {
    long MOST_IDLE_MS = 120_000;

    /**
     * Finds its next rows, without holding up the loop: none at the end, and null if the store has
     * dropped it. Call it once at a time. If the store fails, it never calls back.
     */
    void next(int maxBytes, Consumer<@Nullable List<Row>> onFound);

    void close();

    /** The same, with each answer passed through a layer above the store. */
    default Snapshot through(UnaryOperator<Consumer<@Nullable List<Row>>> layer) {
      Snapshot inner = this;
      return new Snapshot() {
        @Override
        public void next(int maxBytes, Consumer<@Nullable List<Row>> onFound) {
          inner.next(maxBytes, layer.apply(onFound));
        }

        @Override
        public void close() {
          inner.close();
        }
      };
    }
  }

  /** A scan, or if {@code to} is null, a look for one row. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Read(byte[] from, byte @Nullable [] to, int maxRows, int maxBytes) {
    /** See {@link Store#scan}. */
    public interface Scan {
      List<Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes);
    }

    public static Read of(byte[] key) {
      return new Read(key, null, 1, 1);
    }

    public Read withKeys(UnaryOperator<byte[]> mapped) {
      return new Read(mapped.apply(from), to == null ? null : mapped.apply(to), maxRows, maxBytes);
    }

    public List<Row> with(Function<byte[], byte @Nullable []> get, Scan scan) {
      if (to != null) {
        return scan.scan(from, to, maxRows, maxBytes);
      }
      byte[] value = get.apply(from);
      return value == null ? List.of() : List.of(new Row(from, value));
    }
  }

  /** A key and its value. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
  record Row(byte[] key, byte[] value) {}
}
