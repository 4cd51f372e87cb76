package dev.allot.replication.repair;

import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.env.Store;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.state.RowBytes;
import dev.allot.replication.state.UndoRecord;
import dev.allot.replication.storage.GroupCommit;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.replication.term.Term;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers other disks' requests from this one's copy. It keeps no state between them. */
public final class RepairSource {
  private static final int PATCH_BYTES = 1 << 20;

  /** A peer that returns asks for many pages in a row, and each holds up this one's loop. */
  private static final int PATCH_BYTES_AFTER_ABSENCE = 256 << 10;

  /** Small enough that reading or writing one piece delays live batches by well under 1 ms. */
  private static final int HISTORY_BYTES = 128 << 10;

  private static final int HISTORY_ROWS = 512;

  /** An owner's shard is closed until it has the history, so it gets more for each round trip. */
  private static final int TIMES_MORE_FOR_OWNER = 4;

  private RepairSource() {}

  /** An open log goes on without its slowest replica, so its owner need not stand still. */
  public static boolean canPatch(Replica replica, ShardMessage.FetchPatch request) {
    ReplicaState state = replica.state();
    boolean wroteOn = request.to().term() == request.term() && replica.term() == request.term();
    return state.exact()
        && (wroteOn || state.position().equals(request.to()))
        && request.from() >= state.lineage().floor().index();
  }

  public static void sendPatch(
      Term term, Replica replica, PeerId asker, ShardMessage.FetchPatch request) {
    List<UndoRecord> undoRecords = new ArrayList<>();
    List<Mutation> rows = new ArrayList<>();
    Set<ByteBuffer> read = new HashSet<>();
    int bytes = 0;
    int mostBytes = term.set().grace() == null ? PATCH_BYTES : PATCH_BYTES_AFTER_ABSENCE;
    long at = request.empty() ? request.from() : replica.last();
    for (long index = request.from() + 1; index <= at; index++) {
      UndoRecord undoRecord = replica.undoRecord(index);
      undoRecords.add(undoRecord);
      bytes += Long.BYTES + readRows(term, undoRecord, read, rows);
      if (bytes > mostBytes) {
        break;
      }
    }
    term.send(
        asker,
        new ShardMessage.Patch(
            term.shard(), term.number(), request.request(), at, undoRecords, rows),
        bytes);
  }

  private static int readRows(
      Term term, UndoRecord undoRecord, Set<ByteBuffer> read, List<Mutation> rows) {
    int bytes = RowBytes.of(undoRecord.overwritten());
    for (Mutation touched : undoRecord.overwritten()) {
      byte[] key = touched.key();
      if (read.add(ByteBuffer.wrap(key))) {
        byte[] value = term.site().disk().get(key);
        rows.add(new Mutation(key, value, null));
        bytes += key.length + (value == null ? 0 : value.length);
      }
    }
    return bytes;
  }

  public static void sendHistory(
      Term term, Replica replica, PeerId asker, ShardMessage.FetchHistory request) {
    if (!replica.whole() || !replica.state().exact()) {
      return;
    }
    byte[] end = replica.keys().endOfRows();
    int times = term.set().owner().equals(asker) ? TIMES_MORE_FOR_OWNER : 1;
    Position at = replica.position();
    if (!inBulk(term)) {
      GroupCommit disk = term.site().disk();
      sendPiece(
          term,
          asker,
          request,
          at,
          disk.scan(request.from(), end, times * HISTORY_ROWS, times * HISTORY_BYTES));
      return;
    }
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

  /** Peers of level 6 take no piece that is older than their newest batch. */
  static boolean inBulk(Term term) {
    return term.view().level() >= 7;
  }

  private static void sendPiece(
      Term term,
      PeerId asker,
      ShardMessage.FetchHistory request,
      Position at,
      List<Store.Row> found) {
    List<Mutation> rows = found.stream().map(row -> Mutation.put(row.key(), row.value())).toList();
    byte[] next = found.isEmpty() ? null : StoreKeys.following(found.getLast().key());
    term.send(
        asker,
        new ShardMessage.History(term.shard(), term.number(), at, request.from(), next, rows),
        RowBytes.of(rows));
  }
}
