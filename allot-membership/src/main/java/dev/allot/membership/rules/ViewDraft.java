package dev.allot.membership.rules;

import com.google.common.collect.Iterables;
import dev.allot.api.AuditAction;
import dev.allot.api.Lanes;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.membership.message.Petition.Application;
import dev.allot.view.AccountsRefused;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Decree;
import dev.allot.view.JoinTokens;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.OwnUrl;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.PlannedStop.Stage;
import dev.allot.view.PoolConfig;
import dev.allot.view.ProbationChange;
import dev.allot.view.Relief;
import dev.allot.view.ReliefChange;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Revision;
import dev.allot.view.Roster;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import dev.allot.view.plan.ShardPlanner;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final Set<Long> disksTaken = new HashSet<>();
  private final Set<NodeId> nodesTaken = new HashSet<>();
  private final List<Amendment> amendments = new ArrayList<>();

  /** Those that changed since {@link #listed} was made. */
  private final Set<PeerId> unlisted = new LinkedHashSet<>();

  private Roster listed;

  // Both count only the stable members.
  private int size;
  private int trusted;
  private boolean afterRestart;
  private boolean afterRefound;
  private boolean forced;

  public ViewDraft(AgreedView base, long wallMs) {
    this.base = base;
    this.wallMs = wallMs;
    listed = base.roster();
    size = base.roster().stable().size();
    trusted = base.roster().trusted();
  }

  public static Decree founding(
      long id, List<Member> members, Lanes lanes, String adminTokenHash, int shards) {
    int level =
        members.stream().mapToInt(peer -> peer.release().highestLevel()).min().orElseThrow();
    int slots = Roster.EMPTY.with(members, List.of()).slots();
    return founding(
        id,
        1,
        members,
        PoolConfig.founding(lanes, adminTokenHash, shards, slots, level, new SplittableRandom(id)));
  }

  public static Decree founding(long id, long epoch, List<Member> members, PoolConfig poolConfig) {
    Roster roster =
        Roster.EMPTY.with(
            members.stream().map(member -> member.withCordon(poolConfig.cordons(member))).toList(),
            List.of());
    ShardTable table = ShardPlanner.founding(poolConfig.shardCount(), roster.all(), epoch);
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
        poolConfig,
        table.tightDisks(),
        0,
        false,
        List.of());
  }

  /**
   * The least level of a view that follows this one. A pool that stopped at a level which this
   * release no longer speaks is raised by the decree that restarts it, so that no two peers can
   * differ on the level of one view.
   */
  public static int levelAfter(View view) {
    return Math.max(view.level(), Release.OWN.lowestLevel());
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
      Member marked = member.in(state, wallMs);
      trusted += trust(marked) - trust(member);
      change(marked);
    }
  }

  /** Replaces a member's entry. The caller sees to any change of trust. */
  void change(Member member) {
    changed.put(member.id(), member);
    unlisted.add(member.id());
  }

  Roster roster() {
    List<Member> present = unlisted.stream().map(changed::get).filter(Objects::nonNull).toList();
    listed = listed.with(present, unlisted);
    unlisted.clear();
    return listed;
  }

  boolean admitsSuccessorOf(Member peer) {
    return disksTaken.contains(peer.disk()) || nodesTaken.contains(peer.node());
  }

  /** Whether a peer with other ids joins under that one's name, as after a new installation. */
  boolean admitsNamesakeOf(Member peer) {
    return !disksTaken.isEmpty()
        && !admitsSuccessorOf(peer)
        && changed.values().stream()
            .anyMatch(
                now ->
                    now.address().equals(peer.address())
                        && now.host().equals(peer.host())
                        && base.member(now.id()) == null);
  }

  public void markStopping(PeerId id) {
    Member member = member(id);
    if (member != null && !member.stopping()) {
      change(member.asStopping());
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
  public void resign(PeerId id) {
    Member member = member(id);
    if (member != null && member.workerOnly()) {
      if (member.state() == State.DRAINING && member.equals(base.member(id))) {
        drop(member);
      }
      return;
    }
    int going = unseated.size() + 1;
    if (member == null
        || !member.equals(base.member(id))
        || !new LeaveRules(base).mayGo(member)
        || !Headcount.afterRedraw(trusted - going, size - going).hasMajority()) {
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
    size -= count(member);
    trusted -= trust(member);
    changed.remove(member.id());
    removed.add(member.id());
    unlisted.add(member.id());
  }

  /** Admits the applicant in place of its predecessors, unless the request could be stale. */
  public void admit(Application application) {
    Member newcomer = inPlaceOfLaterDisk(application.member());
    List<Member> lives = base.roster().livesOf(newcomer);
    // One whose address another has since taken is dead, and must not get a vote.
    List<Member> mustKnow = newcomer.workerOnly() ? lives : base.roster().incumbents(newcomer);
    // An earlier applicant may have replaced some of them.
    List<Member> replaced =
        lives.stream()
            .filter(newcomer::succeeds)
            .map(life -> member(life.id()))
            .filter(Objects::nonNull)
            .toList();
    if (base.member(newcomer.id()) == null
        && newcomer.release().speaks(levelAfter(base))
        && !base.mayHaveRemoved(newcomer.id(), application.sinceEpoch())
        && mustKnow.stream().allMatch(other -> application.knowsOf(other.id()))
        && replaced.stream().allMatch(life -> hasEnded(life, application))
        && !disksTaken.contains(newcomer.disk())
        && !nodesTaken.contains(newcomer.node())
        && !(newcomer.workerOnly() && new LeaveRules(base).needsDiskOf(newcomer))
        && size - replaced.stream().mapToInt(ViewDraft::count).sum() + count(newcomer)
            >= MIN_TRUSTED) {
      replaced.forEach(this::drop);
      add(
          warmingUp(newcomer)
              .planning(stopOf(application, replaced))
              .afterDeathAt(lastDeathOf(newcomer, replaced)));
    }
  }

  /**
   * Workers vanish all the time, and a pool that stops as a whole cannot note why each peer did.
   */
  private @Nullable Long lastDeathOf(Member newcomer, List<Member> replaced) {
    if (base.level() < 7 || newcomer.workerOnly()) {
      return null;
    }
    Member last =
        Stream.concat(
                replaced.stream()
                    .map(life -> afterRestart ? life : AgreedView.asGone(life, wallMs)),
                base.gone().stream().filter(newcomer::succeeds))
            .findFirst()
            .orElse(null);
    if (last == null) {
      return null;
    }
    boolean died = last.state() == State.SUSPECT && !last.stopping();
    return died ? Long.valueOf(last.sinceMs()) : last.diedAtMs();
  }

  /**
   * A disk that the view no longer knows has displaced its node's last, just as an empty one would.
   * One that it knows may only have been moved there.
   */
  private Member inPlaceOfLaterDisk(Member applicant) {
    if (applicant.workerOnly()
        || applicant.newDisk()
        || base.roster().onDisk(applicant.disk()) != null) {
      return applicant;
    }
    List<Member> known =
        Stream.concat(base.roster().stable().stream(), base.gone().stream()).toList();
    return (known.stream().noneMatch(peer -> peer.disk() == applicant.disk())
            && known.stream().anyMatch(applicant::samePeerAs))
        ? applicant.asNewDisk()
        : applicant;
  }

  /** A service manager may start a crashing peer again before anybody suspects it. */
  private PlannedStop stopOf(Application application, List<Member> replaced) {
    long epoch = base.epoch() + 1;
    for (Member life : replaced) {
      PlannedStop stop = life.plannedStop();
      if (!afterRestart && (stop.failing() || (stop.justBackAt(wallMs) && othersFollow()))) {
        return stop.failedIn(epoch);
      }
    }
    for (Member gone : base.goneWithStops()) {
      PlannedStop stop = gone.plannedStop();
      if (application.member().succeeds(gone) && !stop.is(Kind.POOL)) {
        return Boolean.TRUE.equals(application.rejoins()) && !stop.failing()
            ? stop.at(gone.keepsTurnIfRemoved() ? Stage.FINISHING : Stage.QUEUED, wallMs)
            : PlannedStop.back(epoch, wallMs);
      }
    }
    return replaced.stream()
            .map(Member::plannedStop)
            .anyMatch(stop -> stop.requested() && !stop.failing())
        ? PlannedStop.back(epoch, wallMs)
        : PlannedStop.none(epoch);
  }

  private boolean othersFollow() {
    return !base.roster().withStops().isEmpty();
  }

  /**
   * A silent member may be only cut off, and still run tasks, unless its very disk has turned up
   * elsewhere. Even then the pool must miss it too, if the pool is at work.
   */
  private boolean hasEnded(Member life, Application successor) {
    return successor.ended().contains(life.id())
        || (life.disk() == successor.member().disk() && (afterRestart || !trusts(life.id())));
  }

  /**
   * A peer that is back from a planned stop runs cold code, and a shard that it owned at once could
   * stall for seconds. So it starts on probation, while that leaves room there for real failures.
   */
  private Member warmingUp(Member newcomer) {
    if (newcomer.workerOnly()
        || size < ReplicaSet.COPIES
        || base.away().stream().noneMatch(newcomer::succeeds)) {
      return newcomer;
    }
    long onProbation = roster().stable().stream().filter(Member::onProbation).count();
    return 4 * onProbation < size ? newcomer.on(Member.Probation.ANSWERING) : newcomer;
  }

  private void add(Member newcomer) {
    nodesTaken.add(newcomer.node());
    disksTaken.add(newcomer.disk());
    change(newcomer);
    size += count(newcomer);
    trusted += trust(newcomer);
  }

  public void noteRestart() {
    afterRestart = true;
  }

  public void noteRefound() {
    afterRefound = true;
  }

  public void noteForce() {
    forced = true;
  }

  public void amend(Amendment amendment) {
    amendments.add(amendment);
  }

  /** The decree for the next epoch, or null if it would change nothing. */
  public @Nullable Decree finish(long id) {
    return finish(id, base.epoch() + 1, base.voters());
  }

  /** As {@link #finish(long)}, where only the given voters have a claim to their seats. */
  public @Nullable Decree finish(long id, long epoch, List<Member> sitting) {
    StopGrants stops = new StopGrants(base, this, epoch, wallMs);
    Iterables.filter(amendments, StopAmendment.class).forEach(stops::amend);
    stops.advance(afterRestart);
    if (sameMembers() && amendments.isEmpty()) {
      return null;
    }
    List<ShardAmendment> ofShards = new ArrayList<>();
    List<ConfigAmendment> ofConfig = new ArrayList<>(stops.notes());
    PoolConfig poolConfig = base.poolConfig();
    if (levelAfter(base) > base.level()) {
      ofConfig.add(
          new ConfigAmendment.Revised(
              poolConfig.revision(), id, Revision.ofLevel(levelAfter(base))));
      poolConfig = poolConfig.amend(ofConfig.getLast(), base.slots());
    }
    ShardTable noted = base.shards();
    ProbationLimits probation = new ProbationLimits(base, this);
    for (Amendment amendment : amendments) {
      switch (amendment) {
        case AccountsRefused(PeerId peer, List<String> accounts) -> {
          Member member = member(peer);
          if (member != null && !member.refusedAccounts().equals(accounts)) {
            change(member.refusing(accounts));
          }
        }
        case OwnUrl(PeerId peer, String url) -> {
          Member member = member(peer);
          if (member != null && member.ownUrl() == null) {
            change(member.servingAt(url));
          }
        }
        case ReliefChange change -> relieve(change);
        case StopAmendment _ -> {}
        case ProbationChange change -> probation.allowed(change, wallMs).forEach(this::change);
        case ShardAmendment ofShard -> ofShards.add(ofShard);
        case ConfigAmendment asked -> {
          ConfigAmendment change = voidIfUnspoken(asked);
          PoolConfig amended = poolConfig.amend(change, base.slots());
          Revision.LostDisk lost = change.lostDisk();
          if (amended.equals(poolConfig) || (lost != null && isBack(lost))) {
            continue;
          }
          ofConfig.add(change);
          poolConfig = amended;
          if (lost != null) {
            noted = noted.forgetting(lost.disk());
            base.stoppedVoters().stream()
                .filter(voter -> voter.disk() == lost.disk())
                .forEach(voter -> unseat(voter.id()));
          }
        }
      }
    }
    suspectRevoked(poolConfig);
    Roster roster = roster();
    List<PeerId> voters = sameMembers() ? base.voterIds() : nextVoters(roster, sitting);
    List<Member> cordons = cordonsWithNewcomers(presentCordons(poolConfig, roster), roster);
    if (!cordons.equals(poolConfig.cordons())) {
      ofConfig.add(new ConfigAmendment.CordonsMoved(cordons));
      poolConfig = poolConfig.amend(ofConfig.getLast(), base.slots());
    }
    followCordons(poolConfig, LeaveRules.halting(roster.stable(), voters.size()));
    ShardTable before = base.shards();
    ShardTable table = ShardPlanner.next(noted, roster.stable(), ofShards, epoch, base.level());
    ofConfig.addAll(notesOfForces(ofShards, table, epoch));
    new GoingBack(base, table, epoch, wallMs, afterRefound, forced)
        .revision(poolConfig, ofConfig, id)
        .ifPresent(ofConfig::add);
    if (sameMembers() && ofConfig.isEmpty() && table.equals(before) && stops.excused().isEmpty()) {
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
            List.copyOf(ofConfig),
            null,
            table.tightDisks(),
            wallMs,
            afterRestart,
            stops.excused());
    // Once it was chosen, a decree that makes no view would stop every peer at every start.
    base.next(decree);
    return decree;
  }

  /** Their links are closed from now on, but their tasks may run until their leases end. */
  private void suspectRevoked(PoolConfig next) {
    JoinTokens valid = JoinTokens.NONE.following(next);
    boolean same = next.tokens().equals(base.poolConfig().tokens());
    for (Member member : same ? List.copyOf(changed.values()) : roster().all()) {
      if (member.credential() != null && valid.termsOf(member.credential()) == null) {
        if (base.member(member.id()) == null) {
          drop(member);
          removed.remove(member.id());
        } else {
          mark(member.id(), State.SUSPECT);
        }
      }
    }
  }

  /** If most were relieved, their duties would crowd onto the rest. */
  private void relieve(ReliefChange change) {
    Member member = member(change.member());
    if (member != null
        && Objects.equals(member.relief(), change.from())
        && (member.relieved()
            || roster().stable().stream().filter(Member::relieved).count() < Relief.mostOf(size))) {
      change(member.withRelief(change.to()));
    }
  }

  /**
   * A peer of an earlier release may have joined since a new level was asked for. The request then
   * loses its revision, or a late copy could still apply after the operator was told no.
   */
  private ConfigAmendment voidIfUnspoken(ConfigAmendment asked) {
    if (!(asked instanceof ConfigAmendment.Revised change) || change.parts().level() == null) {
      return asked;
    }
    int level = change.parts().level();
    return roster().all().stream().allMatch(member -> member.release().speaks(level))
        ? asked
        : new ConfigAmendment.Revised(change.fromRevision(), 0, Revision.EMPTY);
  }

  private List<ConfigAmendment> notesOfForces(
      List<ShardAmendment> asked, ShardTable table, long epoch) {
    Map<Integer, ConfigAmendment> notes = new LinkedHashMap<>();
    for (ShardAmendment amendment : asked) {
      if (amendment instanceof ShardAmendment.Force(int shard, long term, AuditStamp stamp)
          && term == base.shards().set(shard).term()
          && table.set(shard).forced()
          && table.set(shard).term() == epoch) {
        notes.putIfAbsent(
            shard,
            new ConfigAmendment.AuditNoted(
                AuditRecord.ofPool(stamp, AuditAction.SHARD_RECOVER, String.valueOf(shard), "")));
      }
    }
    return List.copyOf(notes.values());
  }

  private boolean isBack(Revision.LostDisk lost) {
    return disksTaken.contains(lost.disk()) || base.mayHaveListed(lost.disk(), lost.epoch());
  }

  boolean sameMembers() {
    return changed.isEmpty() && removed.isEmpty() && unseated.isEmpty();
  }

  /**
   * A newcomer takes the seat of a member that is stopping, if one more seat would outlast that
   * member. Otherwise a pool of three would need three votes of four for a day after a replacement.
   */
  private List<PeerId> nextVoters(Roster roster, List<Member> sitting) {
    List<PeerId> voters = drawVoters(roster, sitting);
    int grown = voters.size() - sitting.size();
    if (Quorums.seatsToKeep(voters.size()) <= Quorums.seatsToKeep(sitting.size())) {
      return voters;
    }
    Stream.concat(
            sitting.stream().filter(voter -> removed.contains(voter.id())),
            roster.stable().stream())
        .filter(member -> member.stopping() && voters.contains(member.id()))
        .sorted(Comparator.comparing(member -> trusts(member.id())))
        .limit(grown)
        .forEach(member -> unseat(member.id()));
    return drawVoters(roster, sitting);
  }

  private List<PeerId> drawVoters(Roster roster, List<Member> sitting) {
    List<PeerId> members =
        Quorums.draw(
            roster.stable().stream().filter(member -> !unseated.contains(member.id())).toList(),
            sitting.stream().map(Member::id).toList());
    List<PeerId> stopped =
        sitting.stream()
            .filter(voter -> voter.stopping() && !unseated.contains(voter.id()))
            .filter(voter -> !roster.hasSuccessorOf(voter))
            .map(Member::id)
            .toList();
    int kept = Quorums.stoppedSeats(members.size(), stopped.size());
    return Stream.concat(members.stream(), stopped.stream().limit(kept)).toList();
  }

  /** A cordon follows its peer to a new disk or node id, or a change of both would shed it. */
  private static List<Member> presentCordons(PoolConfig poolConfig, Roster roster) {
    return poolConfig.cordons().stream()
        .map(
            cordon ->
                heirsOf(cordon, roster)
                    .findFirst()
                    .filter(now -> differ(now, cordon))
                    .orElse(cordon))
        .toList();
  }

  /**
   * Each enrolment draws a new disk and node id, so only its host's name ties a worker with a join
   * token to a cordon. A host may run several peers, and the name may be false. So a cordon leaves
   * its own peer only for one at the same address.
   */
  private List<Member> cordonsWithNewcomers(List<Member> present, Roster roster) {
    List<Member> cordons = new ArrayList<>(present);
    for (Member peer : changed.values()) {
      if (base.member(peer.id()) != null || cordons.stream().anyMatch(peer::samePeerAs)) {
        continue;
      }
      for (Member cordon : present) {
        if (!cordon.host().equals(peer.host())
            || (peer.credential() == null && cordon.credential() == null)) {
          continue;
        }
        if (cordon.address().equals(peer.address())) {
          cordons.remove(cordon);
        } else if (isKnown(peer) || roster.livesOf(cordon).stream().anyMatch(Member::sound)) {
          continue;
        }
        cordons.add(peer);
        break;
      }
    }
    return List.copyOf(cordons);
  }

  private boolean isKnown(Member peer) {
    return !peer.newDisk()
        && (peer.credential() == null
            || !base.roster().livesOf(peer).isEmpty()
            || base.formerWorkers().stream().anyMatch(peer::samePeerAs));
  }

  /** Data formats before 5 have no node ids, and their cordons are of an address and a host too. */
  private static Stream<Member> heirsOf(Member cordon, Roster roster) {
    return Stream.concat(
        roster.livesOf(cordon).stream().filter(now -> now.succeeds(cordon)),
        roster.at(cordon.address()).stream()
            .filter(now -> cordon.node() == null && now.host().equals(cordon.host())));
  }

  private static boolean differ(Member now, Member cordon) {
    return now.disk() != cordon.disk()
        || !Objects.equals(now.node(), cordon.node())
        || !now.name().equals(cordon.name());
  }

  /** A pool that is about to halt starts no tasks, as it could not record their results. */
  private void followCordons(PoolConfig poolConfig, boolean halting) {
    List<Member> affected = new ArrayList<>(changed.values());
    if (!poolConfig.cordons().equals(base.poolConfig().cordons())
        || halting != new LeaveRules(base).halting()) {
      affected.addAll(base.members());
    }
    for (Member each : affected) {
      Member member = member(each.id());
      if (member != null
          && member.cordoned()
              != (halting || member.plannedStop().hasTurn() || poolConfig.cordons(member))) {
        change(member.withCordon(!member.cordoned()));
      }
    }
  }

  private static List<Decree.ShardChange> shardChanges(ShardTable table, IntPredicate changed) {
    return IntStream.range(0, table.count())
        .filter(changed)
        .mapToObj(shard -> new Decree.ShardChange(shard, table.set(shard)))
        .toList();
  }

  private static int count(Member member) {
    return member.workerOnly() ? 0 : 1;
  }

  private static int trust(Member member) {
    return member.state() == State.SUSPECT ? 0 : count(member);
  }
}
