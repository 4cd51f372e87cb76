package dev.allot.shard.backup;

import dev.allot.env.Store;
import java.util.List;
import java.nio.ByteBuffer;
import java.util.ArrayList;
/**
 * Some rows of a snapshot, in order. A large value goes on under the same key in the next page.
 *
 * @param packed each key and each value after its length, which costs the loop less than the codec
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SnapshotPage(int shard, long snapshot, int number, boolean last, byte[] packed) {
  static byte[] pack(List<Store.Row> rows) {
    ByteBuffer out = ByteBuffer.allocate(rows.stream().mapToInt(row -> Short.BYTES + row.key().length + Integer.BYTES + row.value().length).sum());
    rows.forEach(row -> out.putShort((short) row.key().length).put(row.key()).putInt(row.value().length).put(row.value()));
    return out.array();
  }

  List<Store.Row> rows() {
    List<Store.Row> rows = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
      byte[] key = new byte[in.getShort()];
      byte[] value = new byte[in.get(key).getInt()];
      in.get(value);
      rows.add(new Store.Row(key, value));
    }
    return rows;
  }
}
