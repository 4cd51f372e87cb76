package dev.allot.membership.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds what is out of service for planned stops: a part of the slots, of the stable peers, and of
 * the peers with each label or kind of device. One peer of each may always be out.
 */
final class StopBudget {
  private final Multiset<String> all = HashMultiset.create();
  private final Multiset<String> out = HashMultiset.create();
  private final Set<Outage> machinesOut = new HashSet<>();

  /** Peers that one request stops on one machine. None comes back until all have gone. */
  private record Outage(String host, long epoch) {
    Outage(Member peer) {
      this(peer.host(), peer.plannedStop().epoch());
    }
  }

  StopBudget(List<Member> members, List<Member> away) {
    // Workers vanish for reasons of their own, so only a second one speaks against the change.
    List<Member> awaited = new ArrayList<>(away);
    away.reversed().stream()
        .filter(peer -> peer.workerOnly() && peer.plannedStop().failing())
        .findFirst()
        .ifPresent(awaited::remove);
    for (Member peer : Iterables.concat(members, awaited)) {
      all.addAll(capacityOf(peer));
      if (peer.plannedStop().hasTurn() || peer.plannedStop().failing()) {
        spend(peer);
      }
    }
  }

  boolean allows(Member peer) {
    long percent = requireNonNull(peer.plannedStop().terms()).percent();
    return machinesOut.contains(new Outage(peer))
        || capacityOf(peer).entrySet().stream()
            .allMatch(
                part -> {
                  long taken = out.count(part.getElement());
                  return taken == 0
                      || 100 * (taken + part.getCount()) <= percent * all.count(part.getElement());
                });
  }

  void spend(Member peer) {
    out.addAll(capacityOf(peer));
    if (peer.plannedStop().is(PlannedStop.Kind.STOP)) {
      machinesOut.add(new Outage(peer));
    }
  }

  private static Multiset<String> capacityOf(Member peer) {
    Multiset<String> capacity = HashMultiset.create();
    capacity.add("slots", peer.slots());
    capacity.add("stable peers", peer.workerOnly() ? 0 : 1);
    peer.labels().forEach(label -> capacity.add("label " + label, peer.slots()));
    peer.devices().forEach((kind, count) -> capacity.add("device " + kind, count));
    return capacity;
  }
}
