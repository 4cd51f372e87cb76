package dev.allot.membership.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.api.AuditAction;
import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.PlannedStop.Stage;
import dev.allot.view.Roster;
import dev.allot.view.ShardOverview;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the {@link PlannedStop}s of a draft through their stages. It keeps nothing between views,
 * so any voter can go on where another left off. See journal/leave-to-stop.md.
 */
public final class StopGrants {
  private final AgreedView base;
  private final ViewDraft draft;
  private final long epoch;
  private final long wallMs;
  private final Set<PeerId> excused = new LinkedHashSet<>();
  private final List<ConfigAmendment> notes = new ArrayList<>();

  StopGrants(AgreedView base, ViewDraft draft, long epoch, long wallMs) {
    this.base = base;
    this.draft = draft;
    this.epoch = epoch;
    this.wallMs = wallMs;
  }

  List<PeerId> excused() {
    return List.copyOf(excused);
  }

  /** The audit log's records of the operators' requests that took effect. */
  List<ConfigAmendment> notes() {
    return notes;
  }

  private void note(@Nullable AuditStamp stamp, AuditAction action, List<Member> peers) {
    if (stamp != null && !peers.isEmpty()) {
      List<String> hosts = peers.stream().map(Member::host).distinct().toList();
      String subject = hosts.size() == 1 ? hosts.getFirst() : hosts.size() + " hosts";
      notes.add(
          new ConfigAmendment.AuditNoted(
              AuditRecord.ofPool(
                  stamp, action, subject, hosts.size() == 1 ? "" : String.join(", ", hosts))));
    }
  }

  void amend(StopAmendment amendment) {
    switch (amendment) {
      case StopAmendment.AskLeave ask -> {
        List<Member> named = unchangedSince(ask.epoch(), ask.members()).toList();
        named.forEach(peer -> ask(peer, ask.terms()));
        note(
            ask.stamp(),
            ask.terms().kind() == Kind.RESTART ? AuditAction.PEER_RESTART : AuditAction.PEER_STOP,
            named.stream().filter(peer -> !peer.equals(draft.member(peer.id()))).toList());
      }
      case StopAmendment.CancelLeave cancel -> cancel(cancel);
      case StopAmendment.StartsNothing unfit ->
          unchangedSince(unfit.epoch(), List.of(unfit.member()))
              .filter(peer -> peer.plannedStop().backAtMs() != null)
              .forEach(this::markFailing);
      case StopAmendment.ReadyToStop ready ->
          unchangedSince(ready.epoch(), List.of(ready.member()))
              .filter(peer -> peer.plannedStop().stage() == Stage.FINISHING)
              .forEach(
                  peer ->
                      move(
                          peer.planning(peer.plannedStop().leavingRuns(ready.leavesRuns())),
                          Stage.READY));
    }
  }

  private Stream<Member> unchangedSince(long knownEpoch, List<PeerId> ids) {
    return ids.stream()
        .map(draft::member)
        .filter(Objects::nonNull)
        .filter(peer -> peer.plannedStop().epoch() <= knownEpoch);
  }

  private void ask(Member peer, PlannedStop.Terms terms) {
    if (peer.stopChangesWith(terms)) {
      draft.change(peer.planning(peer.plannedStop().under(terms, epoch, wallMs)));
    }
  }

  private void cancel(StopAmendment.CancelLeave cancel) {
    List<Member> named =
        unchangedSince(cancel.epoch(), cancel.peers())
            .filter(peer -> !peer.plannedStop().granted())
            .toList();
    if (named.stream().anyMatch(peer -> peer.plannedStop().is(Kind.POOL))) {
      endPoolStop();
    }
    named.forEach(this::callOff);
    Set<PeerId> ids = Set.copyOf(cancel.peers());
    List<Member> away =
        base.goneWithStops().stream()
            .filter(peer -> ids.contains(peer.id()) && peer.plannedStop().epoch() <= cancel.epoch())
            .toList();
    away.forEach(peer -> excused.add(peer.id()));
    note(
        cancel.stamp(),
        AuditAction.STOP_CANCEL,
        Stream.concat(named.stream().filter(peer -> peer.plannedStop().requested()), away.stream())
            .toList());
  }

  private void endPoolStop() {
    select(draft.roster(), stop -> stop.is(Kind.POOL)).forEach(this::callOff);
  }

  private void callOff(Member peer) {
    draft.change(peer.planning(peer.plannedStop().calledOffIn(epoch)));
  }

  /** Hands out the turns and grants that the draft allows. */
  void advance(boolean afterRestart) {
    base.goneWithStops().stream()
        .filter(draft::admitsNamesakeOf)
        .forEach(peer -> excused.add(peer.id()));
    if (draft.roster().withStops().isEmpty()) {
      return;
    }
    noteFailures();
    // A drain overtakes a request, which could never get its turn.
    draft.roster().withStops().stream()
        .filter(peer -> peer.drains() && !peer.plannedStop().is(Kind.POOL))
        .forEach(this::callOff);
    Roster roster = draft.roster();
    followGrants(roster);
    List<Member> ofPool = select(roster, stop -> stop.is(Kind.POOL));
    if (ofPool.isEmpty()) {
      List<Member> away = away(roster);
      giveTurns(roster, away);
      grant(roster, away);
    } else if (afterRestart || ofPool.getFirst().plannedStop().granted()) {
      endPoolStop();
    } else {
      stopPool(roster, requireNonNull(ofPool.getFirst().plannedStop().terms()));
    }
  }

  private void noteFailures() {
    draft.roster().suspects().stream()
        .filter(peer -> peer.plannedStop().justBackAt(wallMs))
        .forEach(this::markFailing);
  }

  private void markFailing(Member peer) {
    draft.change(peer.planning(peer.plannedStop().failedIn(epoch)));
  }

  private List<Member> away(Roster roster) {
    Stream<Member> going =
        roster.since(base.roster()).before().stream()
            .filter(peer -> peer.keepsTurnIfRemoved() && roster.get(peer.id()) == null);
    return Stream.concat(going, base.away().stream())
        .filter(peer -> !excused.contains(peer.id()) && !draft.admitsSuccessorOf(peer))
        .toList();
  }

  /** Stable peers come first, as few of them can go at once. */
  private void giveTurns(Roster roster, List<Member> away) {
    List<Member> queued = inOrder(roster, Stage.QUEUED);
    if (queued.isEmpty()) {
      return;
    }
    StopBudget budget = new StopBudget(roster, away);
    for (Member peer : queued) {
      if (budget.allows(peer)) {
        budget.spend(peer);
        move(peer, Stage.FINISHING);
      }
    }
  }

  /** A draft that admits or removes a stable peer has votes and shards that are not yet known. */
  private void grant(Roster roster, List<Member> away) {
    StopSafety safety = new StopSafety(base, roster.stable(), away, wallMs);
    boolean sameStablePeers =
        Lists.transform(roster.stable(), Member::id)
            .equals(Lists.transform(base.roster().stable(), Member::id));
    for (Member peer : inOrder(roster, Stage.READY)) {
      boolean known =
          sameStablePeers || peer.workerOnly() || !new LeaveRules(base).needsDiskOf(peer);
      if (known && safety.objectionTo(peer).isEmpty()) {
        safety.letGo(peer);
        move(peer.asStopping().in(State.DRAINING, wallMs), Stage.GRANTED);
      }
    }
  }

  /** A grant is taken back if another peer's failure has made its holder needed. */
  private void followGrants(Roster roster) {
    boolean needed =
        !new LeaveRules(base).halting()
            && LeaveRules.halting(roster.stable(), base.voters().size());
    for (Member peer : select(roster, stop -> stop.granted() && !stop.is(Kind.POOL))) {
      if (peer.state() == State.UP) {
        draft.mark(peer.id(), State.DRAINING);
      } else if (needed && !peer.workerOnly() && peer.state() == State.DRAINING) {
        move(peer.asStaying().in(State.UP, wallMs), Stage.READY);
      }
    }
  }

  /** Newcomers stop with the rest. The last view must need no disk but those of its members. */
  private void stopPool(Roster roster, PlannedStop.Terms terms) {
    roster.all().stream()
        .filter(peer -> !peer.plannedStop().is(Kind.POOL) && !peer.plannedStop().granted())
        .forEach(peer -> ask(peer, terms));
    if (draft.sameMembers()
        && roster.all().stream().allMatch(peer -> peer.plannedStop().stage() == Stage.READY)
        && objectionToPoolStop(base).isEmpty()) {
      roster.all().forEach(peer -> move(peer, Stage.GRANTED));
    }
  }

  /** Why a pool whose tasks are over cannot stop yet, as a clause for an operator. */
  public static Optional<String> objectionToPoolStop(View view) {
    ShardOverview shards = new ShardOverview(view);
    for (Member peer : view.members()) {
      if (peer.state() == State.SUSPECT || (peer.silent() && !peer.workerOnly())) {
        return Optional.of(peer.name() + " does not answer, and is not removed yet");
      }
    }
    return view.shards().sets().stream()
            .allMatch(
                set ->
                    set.whole() || set.steady() || shards.tooFew(set) || shards.needsOperator(set))
        ? Optional.empty()
        : Optional.of("some shards do not have all their copies yet");
  }

  private void move(Member peer, Stage stage) {
    draft.change(peer.planning(peer.plannedStop().at(stage, wallMs)));
  }

  private static List<Member> inOrder(Roster roster, Stage stage) {
    return select(roster, stop -> stop.stage() == stage).stream()
        .filter(peer -> peer.state() == State.UP)
        .sorted(
            Comparator.comparing(Member::workerOnly)
                .thenComparingLong(peer -> peer.plannedStop().epoch()))
        .toList();
  }

  private static List<Member> select(Roster roster, Predicate<PlannedStop> test) {
    return roster.withStops().stream().filter(peer -> test.test(peer.plannedStop())).toList();
  }
}
