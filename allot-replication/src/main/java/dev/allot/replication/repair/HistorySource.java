package dev.allot.replication.repair;

import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.env.Store;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.PackedRows;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.RowBytes;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.replication.term.Term;
import java.util.List;

/**
 * Answers other disks' requests for history from this one's copy. It keeps no state between them.
 */
public final class HistorySource {
  /** Small enough that reading or writing one piece delays live batches by well under 1 ms. */
  private static final int HISTORY_BYTES = 128 << 10;

  /** An owner's shard is closed until it has the history, so it gets more for each round trip. */
  private static final int TIMES_MORE_FOR_OWNER = 4;

  private HistorySource() {}

  public static void sendHistory(
      Term term, Replica replica, PeerId asker, ShardMessage.FetchHistory request) {
    if (!replica.whole() || !replica.state().exact()) {
      return;
    }
    byte[] end = replica.keys().endOfRows();
    int times = term.set().owner().equals(asker) ? TIMES_MORE_FOR_OWNER : 1;
    Position at = replica.position();

    Store.Snapshot snapshot = term.site().disk().snapshot(request.from(), end);
    snapshot.next(
        times * HISTORY_BYTES,
        found -> {
          snapshot.close();
          if (found != null && term.live()) {
            sendPiece(term, asker, request, at, found);
          }
        });
  }

  private static void sendPiece(
      Term term,
      PeerId asker,
      ShardMessage.FetchHistory request,
      Position at,
      List<Store.Row> found) {
    byte[] packed = PackedRows.pack(found);
    List<Mutation> rows =
        packed != null
            ? List.of()
            : found.stream().map(row -> Mutation.put(row.key(), row.value())).toList();
    byte[] next = found.isEmpty() ? null : StoreKeys.following(found.getLast().key());
    term.send(
        asker,
        new ShardMessage.History(
            term.shard(), term.number(), at, request.from(), next, rows, packed),
        packed != null ? packed.length : RowBytes.of(rows));
  }
}
