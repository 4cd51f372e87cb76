package dev.allot.view.plan;

import com.google.common.collect.Iterables;
import dev.allot.env.PeerId;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One shard's set while the planner works on it. */
final class SetDraft {
  private final int shard;
  private final List<Seat> seats;
  private ReplicaSet base;
  private boolean renewed;
  private boolean forced;

  SetDraft(int shard, ReplicaSet base) {
    this.shard = shard;
    this.base = base;
    this.seats = new ArrayList<>(base.seats());
  }

  int shard() {
    return shard;
  }

  ReplicaSet base() {
    return base;
  }

  List<Seat> seats() {
    return List.copyOf(seats);
  }

  PeerId owner() {
    return seats.getFirst().id();
  }

  void reseat(List<Seat> newSeats) {
    seats.clear();
    seats.addAll(newSeats);
  }

  void makeOwner(PeerId peer) {
    Collections.swap(seats, 0, Iterables.indexOf(seats, seat -> seat.id().equals(peer)));
  }

  void markWhole() {
    if (!renewed && !base.whole()) {
      base = base.madeWhole();
      reseat(base.seats());
    }
  }

  void markSteady() {
    if (!base.awaited().isEmpty()) {
      base = base.with(ReplicaSet.Grace.STEADY);
    }
  }

  void endGrace() {
    if (base.inGrace()) {
      base = base.with(ReplicaSet.Grace.OVER);
    }
  }

  void markLacking(PeerId replica) {
    renewed = true;
    seats.replaceAll(seat -> seat.id().equals(replica) ? seat.withWhole(false) : seat);
  }

  void markWaiting(@Nullable String reason, @Nullable List<Long> bestDisks) {
    if (!base.whole() && !Objects.equals(reason, base.waiting())) {
      base = base.waitingFor(reason);
    }
    if (!base.whole() && bestDisks != null) {
      base = base.withBestOn(bestDisks);
    }
  }

  void quarantine(String error) {
    base = base.quarantinedBy(error);
  }

  void force() {
    forced = base.waiting() != null;
    renewed |= forced;
  }

  boolean changed() {
    return renewed || !ids().equals(Set.copyOf(base.replicas())) || !owner().equals(base.owner());
  }

  /** Whether the set is whole and untouched, so that it can afford a move. */
  boolean settled() {
    return base.whole() && !changed();
  }

  /** Whether the owner is gone, or may lack history that it would have to fetch before opening. */
  boolean needsOwner() {
    boolean ownerGone = !owner().equals(base.owner()) && !ids().contains(base.owner());
    return changed() && (ownerGone || !seats.getFirst().whole());
  }

  ReplicaSet finish(long epoch) {
    return changed() ? base.succeededBy(epoch, seats(), forced) : base;
  }

  private Set<PeerId> ids() {
    return seats.stream().map(Seat::id).collect(Collectors.toSet());
  }
}
