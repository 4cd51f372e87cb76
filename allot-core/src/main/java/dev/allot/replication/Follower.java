package dev.allot.replication;

import dev.allot.env.PeerId;

/** A replica that is not the owner. It takes batches in order, once it has been patched. */
final class Follower {
  private final Term term;
  private final Copy copy;
  private final PeerId owner;
  private long synced;
  private boolean syncedWhole;
  private long round;
  private long askedFor;

  Follower(Term term, Copy copy) {
    this.term = term;
    this.copy = copy;
    this.owner = term.set().owner();
  }

  void handle(ShardMessage.Append append) {
    if (!inStep()) {
      return;
    }
    if (append.index() == copy.last() + 1) {
      copy.append(term.number(), append.committed(), append.batch());
      if (term.set().whole()) {
        copy.trim();
      }
      acknowledgeOnceSynced();
    } else if (append.index() > copy.last() && askedFor != copy.last() + 1) {
      askAgain();
    }
  }

  void handle(ShardMessage.Confirm confirm) {
    if (inStep()) {
      round = Math.max(round, confirm.round());
      acknowledge();
      if (confirm.last() > copy.last()) {
        askAgain();
      }
    }
  }

  void acknowledgeOnceSynced() {
    if (!inStep()) {
      return;
    }
    long index = copy.last();
    boolean whole = copy.whole();
    term.afterSync(
        () -> {
          synced = index;
          syncedWhole = whole;
          acknowledge();
        });
  }

  /** The term's first batch is the last of the patch, so a copy that has it is exact. */
  private boolean inStep() {
    return copy.term() == term.number();
  }

  private void acknowledge() {
    term.send(
        owner, new ShardMessage.Synced(term.shard(), term.number(), synced, round, syncedWhole));
  }

  private void askAgain() {
    askedFor = copy.last() + 1;
    term.send(owner, new ShardMessage.Missing(term.shard(), term.number(), askedFor));
  }
}
