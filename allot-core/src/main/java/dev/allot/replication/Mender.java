package dev.allot.replication;

import dev.allot.env.PeerId;
import org.jspecify.annotations.Nullable;

/** Runs at most one {@link Repair} of a copy at a time. */
final class Mender {
  private final Term term;
  private final Copy copy;
  private final Runnable onProgress;
  private @Nullable Repair repair;

  Mender(Term term, Copy copy, Runnable onProgress) {
    this.term = term;
    this.copy = copy;
    this.onProgress = onProgress;
  }

  /** Does nothing if it is already following that source to that state. */
  void follow(PeerId source, CopyState target) {
    if (repair == null
        || !repair.source().equals(source)
        || !repair.goal().equals(target.position())
        || repair.wholeSource() != target.whole()) {
      stop();
      repair = new Repair(term, copy, source, target, onProgress);
      repair.start();
    }
  }

  /** An order may come late, so it never takes the copy, or its goal, backwards. */
  void handle(ShardMessage.CatchUp order) {
    Position goal = order.target().position();
    CopyState own = copy.state();
    boolean forwards = goal.after(own.position()) && !own.vouched().after(goal);
    if (forwards && (repair == null || !repair.goal().after(goal))) {
      follow(order.source(), order.target());
    }
  }

  void handle(ShardMessage.Patch patch) {
    if (repair != null) {
      repair.handle(patch);
    }
  }

  void handle(ShardMessage.History piece) {
    if (repair != null) {
      repair.handle(piece);
    }
  }

  void tick() {
    if (repair != null) {
      repair.tick();
    }
  }

  void stop() {
    if (repair != null) {
      repair.cancel();
      repair = null;
    }
  }
}
