package dev.allot.replication.repair;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;
import org.jspecify.annotations.Nullable;

/** Runs at most one {@link Repair} of a copy at a time. */
public final class RepairRunner {
  private final Term term;
  private final Replica replica;
  private final Runnable onProgress;
  private @Nullable Repair repair;

  public RepairRunner(Term term, Replica replica, Runnable onProgress) {
    this.term = term;
    this.replica = replica;
    this.onProgress = onProgress;
  }

  /** Does nothing if it is already following that source to that state. */
  public void follow(PeerId source, ReplicaState target) {
    if (repair == null
        || !repair.source().equals(source)
        || !repair.goal().equals(target.position())
        || repair.wholeSource() != target.whole()) {
      stop();
      repair = new Repair(term, replica, source, target, onProgress);
      repair.start();
    }
  }

  public boolean patching() {
    return repair != null && repair.patching();
  }

  /**
   * An order may come late, so it never takes the copy, or its goal, backwards. A patch from the
   * open log finds its newest batch unasked.
   */
  public void handle(ShardMessage.CatchUp order) {
    Position goal = order.target().position();
    ReplicaState own = replica.state();
    boolean forwards = goal.after(own.position()) && !own.vouched().after(goal);
    boolean underWay =
        repair != null
            && (repair.goal().after(goal)
                || (repair.patching() && repair.goal().term() == term.number()));
    if (forwards && !underWay) {
      follow(order.source(), order.target());
    }
  }

  public void handle(ShardMessage.Patch patch) {
    if (repair != null) {
      repair.handle(patch);
    }
  }

  public void handle(ShardMessage.History piece) {
    if (repair != null) {
      repair.handle(piece);
    }
  }

  public void tick() {
    if (repair != null) {
      repair.tick();
    }
  }

  public void stop() {
    if (repair != null) {
      repair.cancel();
      repair = null;
    }
  }
}
