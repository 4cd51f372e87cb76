package dev.allot.view.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.Relief;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What probation and relief mean for the choice of owners. */
final class Succession {
  private final Map<PeerId, Member> trusted = new HashMap<>();
  private final Multiset<String> onProbationByZone = HashMultiset.create();
  private final boolean severalZones;
  private final boolean anySuspect;

  Succession(Collection<Member> members) {
    for (Member member : members) {
      if (member.state() != Member.State.SUSPECT) {
        trusted.put(member.id(), member);
      }
      if (member.onProbation()) {
        onProbationByZone.add(member.zone());
      }
    }
    anySuspect = trusted.size() < members.size();
    severalZones = members.stream().map(Member::zone).distinct().limit(2).count() > 1;
  }

  /** Each move stops a shard for a moment, and for longer while a suspect's seats are copied. */
  boolean calm() {
    return !anySuspect;
  }

  private Member.Probation probationOf(PeerId peer) {
    Member member = trusted.get(peer);
    return member == null ? Member.Probation.SILENT : member.probation();
  }

  /** How much better it is to leave this peer without a shard. A relieved one still answers. */
  int unfitnessOf(PeerId peer) {
    Member member = trusted.get(peer);
    return member == null || member.silent()
        ? 3
        : member.resting() ? 2 : member.onProbation() ? 1 : 0;
  }

  boolean relieved(PeerId peer) {
    Member member = trusted.get(peer);
    return member != null && member.relieved();
  }

  /** Up to how many shards it is given singly, to show how it bears them. */
  int trialShardsOf(PeerId peer) {
    Member member = trusted.get(peer);
    Relief relief = member == null || member.onProbation() ? null : member.relief();
    return relief != null ? relief.shards() : welcome(peer) ? 1 : 0;
  }

  /**
   * Whether it may be given a shard that has a good owner. A zone in which two have failed may not.
   */
  boolean welcome(PeerId peer) {
    Member member = trusted.get(peer);
    return member != null
        && !member.onProbation()
        && !member.relieved()
        && !(severalZones && onProbationByZone.count(member.zone()) > 1);
  }

  /**
   * Whether the owner is on probation or rests, and a better replica could open the shard at once.
   */
  boolean shouldTakeOver(SetDraft draft) {
    int owners = unfitnessOf(draft.owner());
    List<Seat> answering =
        draft.seats().stream()
            .filter(seat -> probationOf(seat.id()) != Member.Probation.SILENT)
            .toList();
    return answering.size() >= ReplicaSet.COPIES
        && answering.stream().anyMatch(seat -> seat.whole() && unfitnessOf(seat.id()) < owners);
  }
}
