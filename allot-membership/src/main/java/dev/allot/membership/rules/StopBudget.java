package dev.allot.membership.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.Roster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Bounds what is out of service for planned stops: a part of the slots, of the stable peers, and of
 * the peers with each label or kind of device. One peer of each may always be out.
 */
final class StopBudget {
  private final long slots;
  private long slotsOut;

  /** Only a peer that the slots leave room for needs it, and it takes a walk over the fleet. */
  private final Supplier<Multiset<String>> all;

  private final Multiset<String> out = HashMultiset.create();
  private final Set<Outage> machinesOut = new HashSet<>();

  /** Peers that one request stops on one machine. None comes back until all have gone. */
  private record Outage(String host, long epoch) {
    Outage(Member peer) {
      this(peer.host(), peer.plannedStop().epoch());
    }
  }

  StopBudget(Roster roster, List<Member> away) {
    // Workers vanish for reasons of their own, so only a second one speaks against the change.
    List<Member> awaited = new ArrayList<>(away);
    away.reversed().stream()
        .filter(peer -> peer.workerOnly() && peer.plannedStop().failing())
        .findFirst()
        .ifPresent(awaited::remove);
    slots = roster.slots() + awaited.stream().mapToLong(Member::slots).sum();
    all = Suppliers.memoize(() -> capacityOf(Iterables.concat(roster.all(), awaited)));
    for (Member peer : Iterables.concat(roster.withStops(), awaited)) {
      if (peer.plannedStop().hasTurn() || peer.plannedStop().failing()) {
        spend(peer);
      }
    }
  }

  boolean allows(Member peer) {
    long percent = requireNonNull(peer.plannedStop().terms()).percent();
    if (!machinesOut.isEmpty() && machinesOut.contains(new Outage(peer))) {
      return true;
    }
    if (peer.slots() > 0 && slotsOut > 0 && 100 * (slotsOut + peer.slots()) > percent * slots) {
      return false;
    }
    return capacityOf(List.of(peer)).entrySet().stream()
        .allMatch(
            part -> {
              long taken = out.count(part.getElement());
              return taken == 0
                  || 100 * (taken + part.getCount())
                      <= percent * all.get().count(part.getElement());
            });
  }

  void spend(Member peer) {
    slotsOut += peer.slots();
    out.addAll(capacityOf(List.of(peer)));
    if (peer.plannedStop().is(PlannedStop.Kind.STOP)) {
      machinesOut.add(new Outage(peer));
    }
  }

  /** All that they have, but for their slots as such. */
  private static Multiset<String> capacityOf(Iterable<Member> peers) {
    Multiset<String> capacity = HashMultiset.create();
    for (Member peer : peers) {
      capacity.add("stable peers", peer.workerOnly() ? 0 : 1);
      peer.labels().forEach(label -> capacity.add("label " + label, peer.slots()));
      peer.devices().forEach((kind, count) -> capacity.add("device " + kind, count));
    }
    return capacity;
  }
}
