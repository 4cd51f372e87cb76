package dev.allot.replication;

import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.env.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers other disks' requests from this one's copy. It keeps no state between them. */
final class Source {
  private static final int PATCH_BYTES = 1 << 20;

  /** Small enough that reading or writing one piece delays live batches by well under 1 ms. */
  private static final int HISTORY_BYTES = 128 << 10;

  private static final int HISTORY_ROWS = 512;

  /** An owner's shard is closed until it has the history, so it gets more for each round trip. */
  private static final int TIMES_MORE_FOR_OWNER = 4;

  private Source() {}

  static boolean canPatch(Copy copy, ShardMessage.FetchPatch request) {
    CopyState state = copy.state();
    boolean stillThere = state.exact() && state.position().equals(request.to());
    return stillThere && request.from() >= state.lineage().floor().index();
  }

  static void sendPatch(Term term, Copy copy, PeerId asker, ShardMessage.FetchPatch request) {
    List<Footprint> footprints = new ArrayList<>();
    List<Mutation> rows = new ArrayList<>();
    Set<ByteBuffer> read = new HashSet<>();
    int bytes = 0;
    for (long index = request.from() + 1; index <= copy.last(); index++) {
      Footprint footprint = copy.footprint(index);
      footprints.add(footprint);
      bytes += Long.BYTES + readRows(term, footprint, read, rows);
      if (bytes > PATCH_BYTES) {
        break;
      }
    }
    term.send(
        asker,
        new ShardMessage.Patch(term.shard(), term.number(), request.request(), footprints, rows),
        bytes);
  }

  private static int readRows(
      Term term, Footprint footprint, Set<ByteBuffer> read, List<Mutation> rows) {
    int bytes = RowBytes.of(footprint.overwritten());
    for (Mutation touched : footprint.overwritten()) {
      byte[] key = touched.key();
      if (read.add(ByteBuffer.wrap(key))) {
        byte[] value = term.site().disk().get(key);
        rows.add(new Mutation(key, value, null));
        bytes += key.length + (value == null ? 0 : value.length);
      }
    }
    return bytes;
  }

  static void sendHistory(Term term, Copy copy, PeerId asker, ShardMessage.FetchHistory request) {
    if (!copy.whole() || !copy.state().exact()) {
      return;
    }
    byte[] end = copy.keys().endOfRows();
    int times = term.set().owner().equals(asker) ? TIMES_MORE_FOR_OWNER : 1;
    List<Store.Row> found =
        term.site().disk().scan(request.from(), end, times * HISTORY_ROWS, times * HISTORY_BYTES);
    List<Mutation> rows = found.stream().map(row -> Mutation.put(row.key(), row.value())).toList();
    byte[] next = found.isEmpty() ? null : Keys.following(found.getLast().key());
    term.send(
        asker,
        new ShardMessage.History(
            term.shard(), term.number(), copy.position(), request.from(), next, rows),
        RowBytes.of(rows));
  }
}
