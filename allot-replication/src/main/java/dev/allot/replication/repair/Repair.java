package dev.allot.replication.repair;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardLog;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.HistoryPacer;
import dev.allot.replication.term.PatchLine;
import dev.allot.replication.term.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings this disk's copy to a source's state: first a patch, after which it can take new batches,
 * and then whatever history it lacks.
 *
 * <p>A copy that shares a recent state with the source undoes its own batches back to there, and is
 * patched. Any other starts again at the source's committed index, which every earlier replica has
 * reached. Its undo records can then bring one of their disks forward, should the source die before
 * the history is across.
 *
 * <p>An owner writes on meanwhile, so the goal moves with each page. A row that changes after one
 * page has been read is in a later one.
 */
final class Repair implements HistoryPacer.Copy, PatchLine.Waiter {
  private static final int TICKS_BETWEEN_PROBES = 4;

  /** A source that is no suspect may be slow, but may also have moved on and never answer. */
  private static final int TURN_KEPT_TICKS = 30_000 / Term.TICK_MS;

  /**
   * A half-patched copy is no use if its source dies, so pages are held back and written as one.
   * The limit is beyond what an owner has in flight: only a copy that is out of date anyway passes
   * it.
   */
  private static final long ATOMIC_BYTES = 3 * ShardLog.WINDOW_BYTES;

  /** A copy that has been away for more batches asks only in its turn, so no page is read twice. */
  private static final int FEW_BATCHES = 256;

  private final Term term;
  private final Replica replica;
  private final PeerId source;
  private final Runnable onProgress;
  private final List<ShardMessage.Patch> held = new ArrayList<>();

  private ReplicaState target;
  private ShardMessage.@Nullable FetchPatch request;
  private long probeId;
  private long heldFrom;
  private long heldBytes;
  private boolean restart;
  private int silentTicks;

  /** There was no room for the answer to the request, so it is sent again once there is. */
  private boolean deferred;

  /** It is patched, and its history waits for the end of the set's grace period. */
  private boolean standingIn;

  private boolean cancelled;

  Repair(Term term, Replica replica, PeerId source, ReplicaState target, Runnable onProgress) {
    this.term = term;
    this.replica = replica;
    this.source = source;
    this.target = target;
    this.onProgress = onProgress;
  }

  void start() {
    ReplicaState own = replica.state();
    if (own.exact() && own.position().equals(target.position())) {
      patched();
      return;
    }
    Position fork = own.patchableFrom(target);
    if (fork == null && target.whole()) {
      restart = true;
      heldFrom = target.committed();
      ask(heldFrom);
    } else if (fork != null) {
      heldFrom = fork.index();
      if (afterAbsence() && goal().index() - heldFrom > FEW_BATCHES && !hasRoomFor(false)) {
        request = fetch(drawId(), heldFrom);
        deferred = true;
      } else {
        ask(heldFrom);
      }
    }
  }

  /** An owner's shard is closed meanwhile, so it asks at once. */
  private boolean afterAbsence() {
    return term.set().grace() != null && !urgent();
  }

  void cancel() {
    cancelled = true;
  }

  boolean patching() {
    return request != null;
  }

  PeerId source() {
    return source;
  }

  boolean wholeSource() {
    return target.whole();
  }

  Position goal() {
    return target.position();
  }

  @Override
  public boolean urgent() {
    return term.set().owner().equals(term.self());
  }

  @Override
  public boolean over() {
    return cancelled || !term.live();
  }

  @Override
  public boolean needsHistory() {
    return !over() && !replica.whole();
  }

  /**
   * An answer is more often late than lost, and a busy source that read the patch again for each
   * repeat would only fall further behind. So what is repeated is a probe: a request for an empty
   * patch. Links keep order, so if its answer comes first, the real one is lost.
   */
  void tick() {
    if (request == null) {
      if (standingIn && !term.set().steady()) {
        copyUnlessStandingIn();
      }
      return;
    }
    if (deferred) {
      tryTurn();
      if (deferred
          && afterAbsence()
          && !term.site().disk().backlogged()
          && ++silentTicks % TICKS_BETWEEN_PROBES == 0) {
        term.send(source, new ShardMessage.Queued(term.shard(), term.number()));
      }
    } else if (++silentTicks % TICKS_BETWEEN_PROBES == 0) {
      term.send(source, fetch(probeId, goal().index()));
      doubtSource();
      if (silentTicks >= TURN_KEPT_TICKS || !term.present(source)) {
        giveUpTurn();
      }
    }
  }

  @Override
  public void tryTurn() {
    if (deferred && request != null && hasRoomFor(false)) {
      deferred = false;
      send(request);
    }
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  private boolean hasRoomFor(boolean lastPage) {
    return !term.site().disk().backlogged() && (lastPage || term.site().patchLine().hasTurn(this));
  }

  private void giveUpTurn() {
    if (term.site().patchLine().leave(this)) {
      forgetHeld();
      ask(heldFrom);
    }
  }

  @Override
  public void doubtSource() {
    term.site().membership().need(source);
  }

  void handle(ShardMessage.Patch page) {
    if (request == null || deferred) {
      return;
    }
    if (page.request() == request.request()) {
      take(request, page);
    } else if (page.request() == probeId) {
      send(request);
    }
  }

  private void take(ShardMessage.FetchPatch answered, ShardMessage.Patch page) {
    long reached = answered.from() + page.undoRecords().size();
    boolean complete = reached == Math.max(page.at(), goal().index());
    if (!hasRoomFor(complete)) {
      deferred = true;
      return;
    }
    request = null;
    if (page.at() > goal().index()) {
      target = target.writtenTo(page.at());
    }
    held.add(page);
    heldBytes += page.bytes();
    if (complete || heldBytes > ATOMIC_BYTES) {
      writeHeld();
    }
    if (complete) {
      patched();
    } else {
      ask(reached);
    }
  }

  private void writeHeld() {
    if (restart) {
      term.observe(new ShardFact.CopyStarted(term.shard(), term.number(), replica.position()));
      replica.restartAt(target.lineage().at(heldFrom));
      restart = false;
    }
    term.observe(new ShardFact.Patched(term.shard()));
    for (ShardMessage.Patch page : held) {
      replica.patch(heldFrom, target, page);
      heldFrom = replica.last();
    }
    term.site().patchLine().leave(this);
    forgetHeld();
  }

  private void forgetHeld() {
    held.clear();
    heldBytes = 0;
  }

  @Override
  public void fetchHistory() {
    if (!urgent() && !term.site().diskHealth().room().atLeast(Room.LOW)) {
      return; // It would use up the room that is kept for cancels.
    }
    byte[] from = requireNonNull(replica.cursor());
    term.send(source, new ShardMessage.FetchHistory(term.shard(), term.number(), from));
  }

  /**
   * A piece travels in order with the batches, so it normally finds the copy at its position or
   * past it.
   */
  void handle(ShardMessage.History piece) {
    if (request != null || !Arrays.equals(piece.from(), replica.cursor())) {
      return;
    }
    ReplicaState own = replica.state();
    if (own.exact() && own.lineage().contains(piece.at())) {
      replica.addHistory(piece.at().index(), piece.unpacked(), piece.next());
      if (replica.whole()) {
        onProgress.run();
      }
    }
    term.afterSync(term.site().pacer().arrived(this));
  }

  private void ask(long from) {
    request = fetch(drawId(), from);
    send(request);
  }

  /** Probes that went ahead of this request say nothing of it, so the next ones get a new id. */
  private void send(ShardMessage.FetchPatch fetch) {
    probeId = drawId();
    silentTicks = 0;
    term.send(source, fetch);
  }

  private ShardMessage.FetchPatch fetch(long id, long from) {
    return new ShardMessage.FetchPatch(term.shard(), term.number(), id, from, goal());
  }

  private long drawId() {
    return term.site().context().random().nextLong();
  }

  private void patched() {
    if (!replica.whole() && target.whole()) {
      copyUnlessStandingIn();
    }
    onProgress.run();
  }

  /** A seat that the view counts among those with the history never waits. */
  private void copyUnlessStandingIn() {
    standingIn =
        !urgent()
            && !term.set().awaited().isEmpty()
            && term.set().seats().stream()
                .anyMatch(seat -> seat.id().equals(term.self()) && !seat.whole());
    if (!standingIn) {
      term.site().pacer().add(this);
    }
  }
}
