package dev.allot.view.plan;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.view.Seat;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses each shard's owner among its replicas: first so that peers own equally many, and then so
 * that the consecutive shards of a lane have different owners.
 */
final class Ownership {
  /** A lane lives on four consecutive shards. */
  static final int LANE_REACH = 3;

  private final List<SetDraft> drafts;
  private final List<SetDraft> movable;
  private final Succession succession;
  private final Multiset<PeerId> owned = LinkedHashMultiset.create();

  Ownership(List<SetDraft> drafts, List<SetDraft> movable, Succession succession) {
    this.succession = succession;
    this.drafts = drafts;
    this.movable = movable;
    drafts.forEach(draft -> owned.add(draft.owner()));
  }

  /** Gives the shard to a replica that can open it at once, if there is one. */
  void appoint(SetDraft draft) {
    PeerId present = draft.owner();
    Comparator<Seat> order =
        Comparator.comparing((Seat seat) -> !seat.whole())
            .thenComparingInt(seat -> succession.unfitnessOf(seat.id()))
            .thenComparing(seat -> succession.relieved(seat.id()))
            .thenComparing(seat -> draft.base().mayLag(seat))
            .thenComparing(seat -> !draft.base().seated(seat.id()))
            .thenComparingInt(seat -> owned.count(seat.id()) - (seat.id().equals(present) ? 1 : 0))
            .thenComparingInt(seat -> clashes(draft, seat.id()));
    hand(draft, Collections.min(draft.seats(), order).id());
  }

  /**
   * Gives a newcomer its first shard early, while few others would wait for its cold code, and a
   * relieved peer those that it is tried with.
   */
  void introduce() {
    for (SetDraft draft : movable) {
      for (Seat seat : draft.seats()) {
        if (owned.count(seat.id()) < succession.trialShardsOf(seat.id())
            && owned.count(draft.owner()) > 1
            && !succession.relieved(draft.owner())) {
          hand(draft, seat.id());
        }
      }
    }
  }

  /** Each step lowers the imbalance, or keeps it and lowers the clashes, so this ends. */
  void spread() {
    boolean improved = true;
    while (improved) {
      improved = false;
      for (PeerId peer : List.copyOf(owned.elementSet())) {
        improved |= shed(peer);
      }
      if (!improved) {
        for (SetDraft draft : movable) {
          improved |= separate(draft);
        }
      }
    }
  }

  /** Passes one shard's worth along a chain of sets to a peer that owns at least two fewer. */
  private boolean shed(PeerId from) {
    Map<PeerId, SetDraft> reachedBy = new HashMap<>();
    Deque<PeerId> frontier = new ArrayDeque<>(List.of(from));
    while (owned.count(from) > 1 && !frontier.isEmpty()) {
      for (SetDraft draft : ownedBy(frontier.remove())) {
        for (Seat seat : draft.seats()) {
          PeerId peer = seat.id();
          if (peer.equals(from)
              || !succession.welcome(peer)
              || reachedBy.putIfAbsent(peer, draft) != null) {
            continue;
          }
          if (owned.count(peer) + 1 < owned.count(from)) {
            handAlong(reachedBy, peer);
            return true;
          }
          frontier.add(peer);
        }
      }
    }
    return false;
  }

  private void handAlong(Map<PeerId, SetDraft> reachedBy, PeerId last) {
    PeerId taker = last;
    for (SetDraft draft = reachedBy.get(taker); draft != null; draft = reachedBy.get(taker)) {
      PeerId giver = draft.owner();
      hand(draft, taker);
      taker = giver;
    }
  }

  /** Moves a shard away from its neighbours' owner, in exchange for another if need be. */
  private boolean separate(SetDraft draft) {
    PeerId giver = draft.owner();
    int before = clashes(draft, giver);
    for (Seat seat : draft.seats()) {
      PeerId taker = seat.id();
      int gain = before - clashes(draft, taker);
      if (gain <= 0 || !succession.welcome(taker)) {
        continue;
      }
      boolean staysEven = owned.count(taker) < owned.count(giver);
      hand(draft, taker);
      if (staysEven || (succession.welcome(giver) && handOneBack(taker, giver, gain))) {
        return true;
      }
      hand(draft, giver);
    }
    return false;
  }

  private boolean handOneBack(PeerId from, PeerId to, int gain) {
    for (SetDraft other : ownedBy(from)) {
      boolean seated = other.seats().stream().anyMatch(seat -> seat.id().equals(to));
      if (seated && clashes(other, to) - clashes(other, from) < gain) {
        hand(other, to);
        return true;
      }
    }
    return false;
  }

  private List<SetDraft> ownedBy(PeerId peer) {
    return movable.stream().filter(draft -> draft.owner().equals(peer)).toList();
  }

  /** How many nearby shards the peer owns, with the nearest weighing most. */
  private int clashes(SetDraft draft, PeerId peer) {
    int clashes = 0;
    for (int offset = -LANE_REACH; offset <= LANE_REACH; offset++) {
      SetDraft near = drafts.get(Math.floorMod(draft.shard() + offset, drafts.size()));
      if (near != draft && near.owner().equals(peer)) {
        clashes += LANE_REACH + 1 - Math.abs(offset);
      }
    }
    return clashes;
  }

  private void hand(SetDraft draft, PeerId taker) {
    owned.remove(draft.owner());
    draft.makeOwner(taker);
    owned.add(taker);
  }
}
