package dev.allot.replication.storage;

import static com.google.common.base.Preconditions.checkArgument;

import dev.allot.env.Store;
import dev.allot.replication.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Where a shard lies in the store: after its two-byte number come its rows, and then, behind 0xff,
 * its header and its undo records, newest first.
 */
public final class StoreKeys {
  static final int MAX_SHARDS = 0xffff;

  private static final int PREFIX_BYTES = 2;
  private static final byte RESERVED = (byte) 0xff;
  private static final byte HEADER = 0;
  private static final byte UNDO_RECORDS = 1;

  private final int shard;

  public StoreKeys(int shard) {
    checkArgument(shard >= 0 && shard < MAX_SHARDS, "no such shard: %s", shard);
    this.shard = shard;
  }

  byte[] start() {
    return prefix(shard, 0).array();
  }

  public byte[] endOfRows() {
    return prefix(shard, 1).put(RESERVED).array();
  }

  byte[] end() {
    return prefix(shard + 1, 0).array();
  }

  byte[] header() {
    return prefix(shard, 2).put(RESERVED).put(HEADER).array();
  }

  byte[] undoRecord(long index) {
    return prefix(shard, 2 + Long.BYTES).put(RESERVED).put(UNDO_RECORDS).putLong(~index).array();
  }

  static long indexOfUndoRecord(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** A bound that starts with 0xff means the end of the rows. */
  public byte[] stored(byte[] key) {
    if (key.length > 0 && key[0] == RESERVED) {
      return endOfRows();
    }
    byte[] stored = new byte[PREFIX_BYTES + key.length];
    stored[0] = (byte) (shard >> Byte.SIZE);
    stored[1] = (byte) shard;
    System.arraycopy(key, 0, stored, PREFIX_BYTES, key.length);
    return stored;
  }

  public Change stored(Change change) {
    return new Change(stored(change.key()), change.before(), change.after());
  }

  public static List<Store.Row> plain(List<Store.Row> stored) {
    List<Store.Row> rows = new ArrayList<>(stored.size());
    for (Store.Row row : stored) {
      rows.add(
          new Store.Row(
              Arrays.copyOfRange(row.key(), PREFIX_BYTES, row.key().length), row.value()));
    }
    return rows;
  }

  public static byte[] following(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static ByteBuffer prefix(int shard, int moreBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + moreBytes).putShort((short) shard);
  }
}
