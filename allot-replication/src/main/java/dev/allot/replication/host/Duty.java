package dev.allot.replication.host;

import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.log.OwnedLog;
import dev.allot.replication.log.Secondary;
import dev.allot.replication.recovery.Recovery;
import dev.allot.replication.repair.HistorySource;
import dev.allot.replication.repair.PatchSource;
import dev.allot.replication.repair.RepairRunner;
import dev.allot.replication.state.Lapses;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;
import dev.allot.view.ShardAmendment;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/**
 * This peer's part in one term of one shard.
 *
 * <pre>
 * owner:     Recovery, then OwnedLog; or the OwnedLog of the term before
 * replica:   patched by the owner's order, then Secondary
 * any other: answers for what its disk still holds
 * </pre>
 *
 * A seat whose disk fails is not taken up again in the same term.
 */
final class Duty {
  /** Undo records hold the values of deleted rows, which must leave a quiet shard's disks too. */
  private static final int UNDO_RECORD_LIFE_TICKS = 300_000 / Term.TICK_MS;

  private static final int TIGHT_UNDO_RECORD_LIFE_TICKS = 2_000 / Term.TICK_MS;

  private final Term term;
  private final Replica replica;
  private final RepairRunner repairRunner;
  private final PatchSource patchSource;
  private @Nullable Recovery recovery;
  private @Nullable OwnedLog log;
  private @Nullable Secondary secondary;
  private boolean volunteering;
  private boolean ownerActive;
  private long ticks;
  private long agedIndex;

  Duty(Term term, Replica replica) {
    this.term = term;
    this.replica = replica;
    this.repairRunner = new RepairRunner(term, replica, this::repaired);
    this.patchSource = new PatchSource(term, replica);
  }

  void takeSeat() {
    if (term.set().owner().equals(term.self())) {
      recovery = new Recovery(term, replica, repairRunner, this::recovered);
      recovery.viewChanged();
    } else {
      secondary = new Secondary(term, replica, repairRunner);
    }
  }

  /** Offers the owner a copy that it would not think to ask for. */
  void volunteer() {
    volunteering = true;
    answerSeal(term.set().owner());
  }

  void viewChanged(View view) {
    term.update(view);
    if (recovery != null) {
      recovery.viewChanged();
    } else if (log != null) {
      log.viewChanged();
    }
  }

  /** The next term's duty, if this one's log goes on in it. Otherwise nothing changes. */
  @Nullable Duty carriedInto(View later) {
    if (log == null || !log.mayGoOnIn(later.shards().set(term.shard()))) {
      return null;
    }
    term.end();
    Duty next = new Duty(new Term(term.site(), term.shard(), later), replica);
    next.log = log;
    log.start(next.term);
    return next;
  }

  void end() {
    term.end();
    if (log != null) {
      log.close();
    }
  }

  void receive(PeerId from, ShardMessage message) {
    ownerActive = true;
    // A pool that grew from copies of these folders counts the same terms.
    boolean fromOwner = from.equals(term.set().owner());
    switch (message) {
      case ShardMessage.Append append when secondary != null && fromOwner ->
          secondary.handle(append);
      case ShardMessage.Synced synced when log != null -> log.handle(from, synced);
      case ShardMessage.Confirm confirm when secondary != null && fromOwner ->
          secondary.handle(confirm);
      case ShardMessage.Missing _ when log != null -> log.orderPatch(from);
      case ShardMessage.Queued _ when log != null -> log.queued(from);
      case ShardMessage.Seal _ -> answerSeal(from);
      case ShardMessage.Sealed sealed when recovery != null -> recovery.handle(from, sealed);
      case ShardMessage.CatchUp order -> catchUp(order);
      case ShardMessage.FetchPatch request -> sendPatch(from, request);
      case ShardMessage.Patch patch -> repairRunner.handle(patch);
      case ShardMessage.FetchHistory request ->
          HistorySource.sendHistory(term, replica, from, request);
      case ShardMessage.History piece -> repairRunner.handle(piece);
      default -> {}
    }
  }

  void refused(PeerId peer) {
    if (log != null) {
      log.refused(peer);
    }
  }

  void tick(GraceClock graceClock) {
    graceClock.tick(term, replica);
    repairRunner.tick();
    trimAgedUndoRecords();
    if (recovery != null) {
      recovery.tick();
    } else if (log != null) {
      log.tick();
      if (term.set().waiting() != null) {
        term.propose(new ShardAmendment.Waiting(term.shard(), term.number(), null, null));
      }
    } else if (volunteering) {
      answerSeal(term.set().owner());
    } else if (secondary != null && ownerActive) {
      // A busy owner's silence stops its lanes, so it is given less time than an idle one's.
      ownerActive = false;
      term.site().membership().need(term.set().owner());
    }
  }

  private void trimAgedUndoRecords() {
    boolean tight = term.site().diskHealth().room() != Room.AMPLE;
    if (++ticks % (tight ? TIGHT_UNDO_RECORD_LIFE_TICKS : UNDO_RECORD_LIFE_TICKS) == 0
        && term.set().whole()) {
      replica.trimUpTo(agedIndex);
      agedIndex = replica.last();
    }
  }

  private void answerSeal(PeerId owner) {
    Lapses lapses = term.site().diskHealth().lapses();
    term.send(owner, new ShardMessage.Sealed(term.shard(), term.number(), replica.state(), lapses));
  }

  private void catchUp(ShardMessage.CatchUp order) {
    repairRunner.handle(order);
    if (secondary != null) {
      secondary.acknowledgeOnceSynced();
    }
  }

  private void sendPatch(PeerId asker, ShardMessage.FetchPatch request) {
    if (log != null && !request.empty()) {
      log.askedForPatch(asker, request.from());
    }
    patchSource.handle(asker, request);
  }

  private void repaired() {
    if (secondary != null) {
      secondary.acknowledgeOnceSynced();
    } else if (recovery != null) {
      recovery.decide();
    }
  }

  private void recovered() {
    recovery = null;
    repairRunner.stop();
    log = new OwnedLog(term, replica);
    log.start(term);
  }
}
