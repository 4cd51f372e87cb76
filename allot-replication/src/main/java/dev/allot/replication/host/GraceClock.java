package dev.allot.replication.host;

import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;

/**
 * Ends a shard's grace period. Each replica measures it for itself and across terms, so neither a
 * new owner nor a wrong date can prolong it.
 */
final class GraceClock {
  /** No undo record is deleted until the set is whole again. */
  private static final long MOST_UNDO_BYTES = 256 << 20;

  private long wholeTerm = -1;
  private long beganMs;
  private long undoBytesBefore;

  void tick(Term term, Replica replica) {
    ReplicaSet set = term.set();
    if (!set.inGrace()) {
      return;
    }
    long nowMs = term.site().context().loop().nowMs();
    if (set.wholeTerm() != wholeTerm) {
      wholeTerm = set.wholeTerm();
      beganMs = nowMs;
      undoBytesBefore = replica.undoBytesWritten();
    }
    if (nowMs - beganMs >= ReplicaSet.GRACE_PERIOD.toMillis()
        || replica.undoBytesWritten() - undoBytesBefore > MOST_UNDO_BYTES) {
      term.propose(new ShardAmendment.EndGrace(term.shard(), term.number()));
    }
  }
}
