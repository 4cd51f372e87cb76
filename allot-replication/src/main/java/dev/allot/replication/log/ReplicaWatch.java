package dev.allot.replication.log;

import dev.allot.env.PeerId;
import dev.allot.replication.term.Term;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * What an owner does about replicas that fall behind, itself among them. A set of four or five does
 * not wait for one, so there is no hurry: a swap copies all that the replica holds.
 */
public final class ReplicaWatch {
  private static final int DOUBT_TICKS = 4;

  /** Longer than membership takes to suspect a peer that is really gone. */
  private static final int SWAP_TICKS = 100;

  private ReplicaWatch() {}

  static boolean enoughKeepUp(List<ReplicaProgress> replicas) {
    int keepingUp = 0;
    for (int i = 0; i < replicas.size(); i++) {
      keepingUp += replicas.get(i).keepingUp() ? 1 : 0;
    }
    return keepingUp >= ReplicaSet.COPIES;
  }

  static void tick(Term term, List<ReplicaProgress> replicas, long last, long round) {
    int stalled = 0;
    int late = 0;
    for (ReplicaProgress replica : replicas) {
      replica.tick(last, round);
      stalled = Math.max(stalled, replica.stalledTicks);
      late = Math.max(late, replica.lateTicks);
    }
    if (stalled >= DOUBT_TICKS) {
      doubt(term, above(replicas, DOUBT_TICKS / 2, replica -> replica.stalledTicks), stalled);
    }
    if (late >= SWAP_TICKS) {
      swap(term, above(replicas, SWAP_TICKS / 2, replica -> replica.lateTicks));
    }
  }

  /** For the replicas that have not answered a new owner after so many ticks. */
  public static void judgeSilence(Term term, List<PeerId> silent, int ticks) {
    doubt(term, silent, ticks);
    if (ticks >= SWAP_TICKS) {
      swap(term, silent);
    }
  }

  private static List<PeerId> above(
      List<ReplicaProgress> replicas, int limit, ToIntFunction<ReplicaProgress> ticks) {
    return replicas.stream()
        .filter(replica -> ticks.applyAsInt(replica) > limit)
        .map(replica -> replica.peer)
        .toList();
  }

  /** Membership is hurried only for those that hold the shard up. */
  private static void doubt(Term term, List<PeerId> silent, int ticks) {
    if (ticks % DOUBT_TICKS == 0 && !term.set().commitsWithout(silent.size())) {
      silent.stream()
          .filter(peer -> !peer.equals(term.self()))
          .forEach(term.site().membership()::need);
    }
  }

  /** When most replicas are late, a swap would only add load. */
  private static void swap(Term term, List<PeerId> late) {
    int seats = term.set().seats().size();
    if (!late.stream().allMatch(term::present)) {
      return;
    }
    if (late.size() <= seats / 2) {
      late.forEach(culprit -> sideline(term, culprit));
    } else if (!late.contains(term.self())) {
      // What all the secondaries have in common is their link to this peer.
      sideline(term, term.self());
    }
  }

  private static void sideline(Term term, PeerId culprit) {
    if (!term.view().shards().sidelined().contains(culprit)) {
      term.propose(new ShardAmendment.Sideline(term.shard(), term.number(), culprit, false));
    }
  }
}
