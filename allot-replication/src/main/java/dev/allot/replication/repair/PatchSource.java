package dev.allot.replication.repair;

import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.env.Store;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.state.RowBytes;
import dev.allot.replication.state.UndoRecord;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers other disks' requests for patches from this one's copy.
 *
 * <p>An open log reads a long page beside its loop, and writes on meanwhile. A row that it changes
 * then is in a later batch, so it is read again: at the end of this page, or in a later one.
 */
public final class PatchSource {
  private static final int PAGE_BYTES = 1 << 20;

  /** A peer that returns asks for many pages in a row, and commits queue behind each. */
  private static final int PAGE_BYTES_AFTER_ABSENCE = 256 << 10;

  /** So many are read at once, as a term that has just begun may be waiting for them. */
  private static final int FEW_BATCHES = 32;

  private final Term term;
  private final Replica replica;

  /** Their probes get no answer, which would overtake the page and have it read again. */
  private final Set<PeerId> beingReadFor = new HashSet<>();

  public PatchSource(Term term, Replica replica) {
    this.term = term;
    this.replica = replica;
  }

  public void handle(PeerId asker, ShardMessage.FetchPatch request) {
    if (!canPatch(request) || beingReadFor.contains(asker)) {
      return;
    }
    Page page = new Page(request.from());
    long last = replica.last();
    if (request.empty() || last - request.from() <= FEW_BATCHES || !writesOn(request)) {
      complete(page, asker, request);
      return;
    }
    beingReadFor.add(asker);
    term.site()
        .disk()
        .read(
            rows -> page.readUpTo(last, index -> replica.undoRecord(rows, index), rows),
            read -> {
              beingReadFor.remove(asker);
              if (term.live() && canPatch(request)) {
                complete(read, asker, request);
              }
            });
  }

  private boolean canPatch(ShardMessage.FetchPatch request) {
    ReplicaState state = replica.state();
    return state.exact()
        && (writesOn(request) || state.position().equals(request.to()))
        && request.from() >= state.lineage().floor().index();
  }

  /** An open log goes on without its slowest replica, so its owner need not stand still. */
  private boolean writesOn(ShardMessage.FetchPatch request) {
    return request.to().term() == request.term() && replica.term() == request.term();
  }

  private void complete(Page page, PeerId asker, ShardMessage.FetchPatch request) {
    long at = request.empty() ? request.from() : replica.last();
    page.readUpTo(at, replica::undoRecord, term.site().disk()::get);
    term.send(
        asker,
        new ShardMessage.Patch(
            term.shard(), term.number(), request.request(), at, page.undoRecords, page.rows),
        page.bytes);
  }

  private final class Page {
    final int mostBytes = term.set().grace() == null ? PAGE_BYTES : PAGE_BYTES_AFTER_ABSENCE;
    final List<UndoRecord> undoRecords = new ArrayList<>();
    final List<Mutation> rows = new ArrayList<>();
    long reached;
    int bytes;

    Page(long from) {
      reached = from;
    }

    Page readUpTo(long last, LongFunction<@Nullable UndoRecord> batches, Store.Reader store) {
      Set<ByteBuffer> read = new HashSet<>();
      while (reached < last && bytes <= mostBytes) {
        UndoRecord undoRecord = batches.apply(reached + 1);
        if (undoRecord == null) {
          break;
        }
        reached++;
        undoRecords.add(undoRecord);
        bytes += Long.BYTES + RowBytes.of(undoRecord.overwritten());
        for (Mutation touched : undoRecord.overwritten()) {
          byte[] key = touched.key();
          if (read.add(ByteBuffer.wrap(key))) {
            byte[] value = store.get(key);
            rows.add(new Mutation(key, value, null));
            bytes += key.length + (value == null ? 0 : value.length);
          }
        }
      }
      return this;
    }
  }
}
