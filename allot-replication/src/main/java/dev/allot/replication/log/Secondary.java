package dev.allot.replication.log;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.repair.RepairRunner;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;

/**
 * A replica that is not the owner. It takes batches in order, and is patched when it has missed
 * any, or had no room for them.
 */
public final class Secondary {
  private final Term term;
  private final Replica replica;
  private final RepairRunner repairRunner;
  private final PeerId owner;
  private long synced;
  private boolean syncedWhole;
  private long round;
  private long askedFor;

  public Secondary(Term term, Replica replica, RepairRunner repairRunner) {
    this.term = term;
    this.replica = replica;
    this.repairRunner = repairRunner;
    this.owner = term.set().owner();
  }

  public void handle(ShardMessage.Append append) {
    if (!inStep() || term.site().disk().backlogged()) {
      return;
    }
    if (append.index() == replica.last() + 1) {
      replica.append(term.number(), append.committed(), append.batch());
      if (term.set().whole()) {
        replica.trim();
      }
      acknowledgeOnceSynced();
    } else if (append.index() > replica.last() && askedFor != replica.last() + 1) {
      askAgain();
    }
  }

  public void handle(ShardMessage.Confirm confirm) {
    if (inStep()) {
      round = Math.max(round, confirm.round());
      acknowledge();
      if (confirm.last() > replica.last()) {
        askAgain();
      }
    }
  }

  public void acknowledgeOnceSynced() {
    if (!inStep()) {
      return;
    }
    long index = replica.last();
    boolean whole = replica.whole();
    term.afterSync(
        () -> {
          synced = index;
          syncedWhole = whole;
          acknowledge();
        });
  }

  /** A patch starts from where the copy was when it asked, so it would undo a batch taken since. */
  private boolean inStep() {
    return replica.term() == term.number() && !repairRunner.patching();
  }

  private void acknowledge() {
    term.send(
        owner, new ShardMessage.Synced(term.shard(), term.number(), synced, round, syncedWhole));
  }

  private void askAgain() {
    askedFor = replica.last() + 1;
    term.send(owner, new ShardMessage.Missing(term.shard(), term.number()));
  }
}
