package dev.allot.membership.consensus;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.Petition.Application;
import dev.allot.view.AccountsRefused;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.Charter;
import dev.allot.view.CharterAmendment;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.Roster;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import dev.allot.view.plan.ShardPlanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next view in the making. It holds the rules that every view keeps, whoever proposes it. */
public final class ViewDraft {
  /** With fewer, no majority of three seats would be left. */
  private static final int MIN_TRUSTED = 2;

  private final AgreedView base;
  private final long wallMs;
  private final Map<PeerId, Member> changed = new LinkedHashMap<>();
  private final Set<PeerId> removed = new LinkedHashSet<>();
  private final Set<PeerId> unseated = new HashSet<>();
  private final Set<Address> addressesTaken = new HashSet<>();
  private final Set<Long> disksTaken = new HashSet<>();
  private final List<Amendment> amendments = new ArrayList<>();
  private int size;
  private int trusted;
  private boolean afterRestart;
  private @Nullable Member unpaired;

  public ViewDraft(AgreedView base, long wallMs) {
    this.base = base;
    this.wallMs = wallMs;
    size = base.roster().size();
    trusted = base.roster().trusted();
  }

  public static Decree founding(
      long id, List<Member> members, Lanes lanes, String adminTokenHash, int shards) {
    long epoch = 1;
    Roster roster = Roster.EMPTY.with(members, List.of());
    ShardTable table = ShardPlanner.founding(shards, roster.all(), epoch);
    return new Decree(
        id,
        0,
        epoch,
        roster.all(),
        List.of(),
        Quorums.draw(roster.all(), List.of()),
        shardChanges(table, _ -> true),
        table.sidelined(),
        List.of(),
        Charter.founding(lanes, adminTokenHash, shards, roster.slots(), new SplittableRandom(id)),
        table.tightDisks(),
        0,
        false);
  }

  /** The member as the next view will have it. */
  public @Nullable Member member(PeerId id) {
    Member member = changed.get(id);
    return member != null || removed.contains(id) ? member : base.member(id);
  }

  public boolean trusts(PeerId id) {
    Member member = member(id);
    return member != null && member.state() != State.SUSPECT;
  }

  public void mark(PeerId id, State state) {
    Member member = member(id);
    if (member != null && member.state() != state) {
      trusted += trust(state) - trust(member.state());
      changed.put(id, member.in(state, wallMs));
    }
  }

  public void markStopping(PeerId id) {
    Member member = member(id);
    if (member != null && !member.stopping()) {
      changed.put(id, member.asStopping());
    }
  }

  /** Removes a suspect, unless too few that answer would be left to decide anything again. */
  public void removeSuspect(PeerId id) {
    Member member = member(id);
    if (member != null && member.state() == State.SUSPECT && trusted >= MIN_TRUSTED) {
      drop(member);
    }
  }

  /**
   * Lets a member go, if the view allows it and most of the others answer. One that drains must
   * have lost its vote. The voters that stay then decide its removal, so they have stored a view
   * that does without its disk.
   */
  void resign(PeerId id) {
    Member member = member(id);
    int going = unseated.size() + 1;
    if (member == null
        || !member.equals(base.member(id))
        || !new LeaveRules(base).mayGo(member)
        || trusted - going < Quorums.majority(Math.min(size - going, Quorums.MAX))) {
      return;
    }
    if (member.stopping() || base.voterOn(member.disk()) == null) {
      drop(member);
    } else {
      unseat(id);
    }
  }

  /** Gives that peer no seat in the next view. */
  public void unseat(PeerId id) {
    unseated.add(id);
  }

  private void drop(Member member) {
    size--;
    trusted -= trust(member.state());
    changed.remove(member.id());
    removed.add(member.id());
  }

  /** Admits the applicant in place of its predecessors, unless the request could be stale. */
  void admit(Application application) {
    Member newcomer = application.member();
    List<PeerId> incumbents = base.roster().incumbentIds(newcomer);
    // Where peers have swapped addresses, an earlier applicant may have replaced some of them.
    List<Member> left = incumbents.stream().map(this::member).filter(Objects::nonNull).toList();
    if (base.member(newcomer.id()) != null
        || base.mayHaveRemoved(newcomer.id(), application.sinceEpoch())
        || !application.replaces().containsAll(incumbents)
        || addressesTaken.contains(newcomer.address())
        || disksTaken.contains(newcomer.disk())) {
      return;
    }
    if (size - left.size() + 1 >= MIN_TRUSTED) {
      left.forEach(this::drop);
      add(newcomer);
    } else if (left.size() == MIN_TRUSTED) {
      admitAsAPair(newcomer, left);
    }
  }

  /** If the only two members have swapped addresses, each replaces both, so neither may alone. */
  private void admitAsAPair(Member newcomer, List<Member> both) {
    if (unpaired == null) {
      unpaired = newcomer;
    } else if (unpaired.disk() != newcomer.disk()) {
      both.forEach(this::drop);
      add(unpaired);
      add(newcomer);
    }
  }

  /** Whether an applicant can be admitted only together with the other member's successor. */
  boolean needsAPair() {
    return unpaired != null;
  }

  private void add(Member newcomer) {
    addressesTaken.add(newcomer.address());
    disksTaken.add(newcomer.disk());
    changed.put(newcomer.id(), newcomer);
    size++;
    trusted++;
  }

  void noteRestart() {
    afterRestart = true;
  }

  void amend(Amendment amendment) {
    amendments.add(amendment);
  }

  /** The decree for the next epoch, or null if it would change nothing. */
  @Nullable Decree finish(long id) {
    return finish(id, base.epoch() + 1, base.voters());
  }

  /** As {@link #finish(long)}, where only the given voters have a claim to their seats. */
  @Nullable Decree finish(long id, long epoch, List<Member> sitting) {
    if (sameMembers() && amendments.isEmpty()) {
      return null;
    }
    List<ShardAmendment> ofShards = new ArrayList<>();
    List<CharterAmendment> ofCharter = new ArrayList<>();
    Charter charter = base.charter();
    for (Amendment amendment : amendments) {
      switch (amendment) {
        case AccountsRefused(PeerId peer, List<String> accounts) -> {
          Member member = member(peer);
          if (member != null && !member.refusedAccounts().equals(accounts)) {
            changed.put(peer, member.refusing(accounts));
          }
        }
        case ShardAmendment ofShard -> ofShards.add(ofShard);
        case CharterAmendment change -> {
          Charter amended = charter.amend(change, base.slots());
          if (!amended.equals(charter)) {
            ofCharter.add(change);
            charter = amended;
          }
        }
      }
    }
    Roster roster = base.roster().with(changed.values(), removed);
    List<PeerId> voters = sameMembers() ? base.voterIds() : drawVoters(roster, sitting);
    List<Member> cordons = presentCordons(charter, roster);
    if (!cordons.equals(charter.cordons())) {
      ofCharter.add(new CharterAmendment.CordonsMoved(cordons));
      charter = charter.amend(ofCharter.getLast(), base.slots());
    }
    followCordons(charter, LeaveRules.halting(roster.all(), voters.size()));
    ShardTable before = base.shards();
    ShardTable table = ShardPlanner.next(before, roster.all(), ofShards, epoch);
    if (table.sets().stream().anyMatch(set -> set.forced() && set.term() == epoch)) {
      ofCharter.add(new CharterAmendment.Recovered(epoch));
    }
    if (sameMembers() && ofCharter.isEmpty() && table.equals(before)) {
      return null;
    }
    Decree decree =
        new Decree(
            id,
            base.id(),
            epoch,
            List.copyOf(changed.values()),
            List.copyOf(removed),
            voters.equals(base.voterIds()) ? List.of() : voters,
            shardChanges(table, shard -> !table.set(shard).equals(before.set(shard))),
            table.sidelined(),
            List.copyOf(ofCharter),
            null,
            table.tightDisks(),
            wallMs,
            afterRestart);
    // Once it was chosen, a decree that makes no view would stop every peer at every start.
    base.next(decree);
    return decree;
  }

  private boolean sameMembers() {
    return changed.isEmpty() && removed.isEmpty() && unseated.isEmpty();
  }

  private List<PeerId> drawVoters(Roster roster, List<Member> sitting) {
    List<PeerId> members =
        Quorums.draw(
            roster.all().stream().filter(member -> !unseated.contains(member.id())).toList(),
            sitting.stream().map(Member::id).toList());
    List<PeerId> stopped =
        sitting.stream()
            .filter(voter -> voter.stopping() && !unseated.contains(voter.id()))
            .filter(
                voter ->
                    roster.incumbents(voter).stream()
                        .noneMatch(now -> now.disk() == voter.disk() || now.newDisk()))
            .map(Member::id)
            .toList();
    int kept = Quorums.stoppedSeats(members.size(), stopped.size());
    return Stream.concat(members.stream(), stopped.stream().limit(kept)).toList();
  }

  /** A cordon follows its peer to a new address or disk, or a change of both would shed it. */
  private static List<Member> presentCordons(Charter charter, Roster roster) {
    return charter.cordons().stream()
        .map(
            cordon ->
                roster.incumbents(cordon).reversed().stream()
                    .filter(
                        now ->
                            now.disk() == cordon.disk()
                                || (now.newDisk() && now.samePeerAs(cordon)))
                    .findFirst()
                    .filter(now -> now.disk() != cordon.disk() || !now.name().equals(cordon.name()))
                    .orElse(cordon))
        .toList();
  }

  /** A pool that is about to halt starts no tasks, as it could not record their results. */
  private void followCordons(Charter charter, boolean halting) {
    List<Member> affected = new ArrayList<>(changed.values());
    if (!charter.cordons().equals(base.charter().cordons())
        || halting != new LeaveRules(base).halting()) {
      affected.addAll(base.members());
    }
    for (Member each : affected) {
      Member member = member(each.id());
      if (member != null && member.cordoned() != (halting || charter.cordons(member))) {
        changed.put(member.id(), member.withCordon(!member.cordoned()));
      }
    }
  }

  private static List<Decree.ShardChange> shardChanges(ShardTable table, IntPredicate changed) {
    return IntStream.range(0, table.count())
        .filter(changed)
        .mapToObj(shard -> new Decree.ShardChange(shard, table.set(shard)))
        .toList();
  }

  private static int trust(State state) {
    return state == State.SUSPECT ? 0 : 1;
  }
}
