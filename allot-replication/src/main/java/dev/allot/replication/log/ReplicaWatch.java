package dev.allot.replication.log;

import dev.allot.env.PeerId;
import dev.allot.replication.Term;
import dev.allot.view.ShardAmendment;
import java.util.List;

/**
 * What an owner does about replicas that hold its shard up, itself among them. Every commit waits
 * for all three, so one that is silent, or whose disk is always behind, is swapped for another.
 */
public final class ReplicaWatch {
  private static final int DOUBT_TICKS = 4;

  /** From here on the log refuses new work. */
  static final int UNWRITABLE_TICKS = 10;

  private final Term term;
  private final List<ReplicaProgress> replicas;
  private long lastAtLastTick;

  ReplicaWatch(Term term, List<ReplicaProgress> replicas) {
    this.term = term;
    this.replicas = replicas;
  }

  /** Returns whether the owner should start a round, which tells a slow disk from a busy peer. */
  boolean tick(long last, long round, boolean open) {
    int longest = 0;
    for (ReplicaProgress replica : replicas) {
      boolean owes = replica.synced < last || replica.round < round;
      replica.stalledTicks = owes ? replica.stalledTicks + 1 : 0;
      if (replica.stalledTicks < replica.stalledAtLastTick) {
        term.site().patience().noteHiccup(replica.stalledAtLastTick);
      }
      replica.stalledAtLastTick = replica.stalledTicks;
      longest = Math.max(longest, replica.stalledTicks);
    }
    if (longest > 1) {
      judgeSilence(term, stalledFor(longest / 2), longest, open);
    }
    boolean someoneLags = open && judgeDisks(last, round);
    lastAtLastTick = last;
    return someoneLags;
  }

  /** A term that has not opened may be waiting for handshakes, or for a store to be created. */
  public static void judgeSilence(Term term, List<PeerId> silent, int ticks, boolean open) {
    if (silent.isEmpty()) {
      return;
    }
    if (ticks % DOUBT_TICKS == 0) {
      silent.stream()
          .filter(peer -> !peer.equals(term.self()))
          .forEach(term.site().membership()::need);
    }
    int limit =
        open ? term.site().patience().silentTicks(term.view().shards()) : Patience.MOST_TICKS;
    if (ticks < limit || !silent.stream().allMatch(term::present)) {
      return;
    }
    if (silent.size() == 1) {
      sideline(term, silent.getFirst());
    } else if (!silent.contains(term.self())) {
      // What the two have in common is their link to this peer.
      sideline(term, term.self());
    }
  }

  private List<PeerId> stalledFor(int ticks) {
    return replicas.stream()
        .filter(replica -> replica.stalledTicks > ticks)
        .map(replica -> replica.peer)
        .toList();
  }

  /** A peer that is short of CPU is late with rounds too. Moving its shards would only add load. */
  private boolean judgeDisks(long last, long round) {
    List<ReplicaProgress> lagging =
        replicas.stream().filter(replica -> replica.synced < lastAtLastTick).toList();
    for (ReplicaProgress replica : replicas) {
      if (lagging.equals(List.of(replica)) && replica.round == round) {
        replica.slowTicks++;
      } else if (lagging.stream().anyMatch(other -> !other.equals(replica))) {
        replica.slowTicks = 0;
      } else if (last > lastAtLastTick && replica.slowTicks > 0) {
        replica.slowTicks--;
      }
      if (replica.slowTicks > 0
          && replica.slowTicks >= term.site().patience().slowTicks(term.view().shards())) {
        sideline(term, replica.peer);
      }
    }
    return lagging.size() == 1 && lagging.getFirst().round == round && last > lastAtLastTick;
  }

  private static void sideline(Term term, PeerId culprit) {
    if (!term.view().shards().sidelined().contains(culprit)) {
      term.propose(new ShardAmendment.Sideline(term.shard(), term.number(), culprit, false));
    }
  }
}
