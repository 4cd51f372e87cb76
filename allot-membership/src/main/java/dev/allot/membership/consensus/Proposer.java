package dev.allot.membership.consensus;

import static java.util.stream.Collectors.joining;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.detector.AbsencePolicy;
import dev.allot.membership.detector.Crowding;
import dev.allot.membership.detector.RemovalPolicy;
import dev.allot.membership.detector.SuspicionPolicy;
import dev.allot.membership.join.Joiner;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.Promised;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Accusation;
import dev.allot.membership.message.Petition.Amend;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.message.Petition.Attendance;
import dev.allot.membership.message.Petition.Evidence;
import dev.allot.membership.message.Petition.Inquiry;
import dev.allot.membership.message.Petition.Plea;
import dev.allot.membership.message.Petition.Presence;
import dev.allot.membership.message.Petition.Resignation;
import dev.allot.membership.message.Vote;
import dev.allot.membership.rules.Quorums;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.membership.spread.ViewFeed;
import dev.allot.view.AccountsRefused;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.ProbationChange;
import dev.allot.view.ReliefChange;
import dev.allot.view.ShardAmendment;
import dev.allot.view.StopAmendment;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A voter when it proposes. Petitions end at the first voter that answers, so there is usually one
 * proposer and no duel, but it has no authority and no term: any number may act at once.
 */
public final class Proposer implements PaxosRound.Question {
  /** After this long without a quorum, petitioners are told to try another voter. */
  private static final long STUCK_AFTER_MS = 2000;

  /** Starved voters answer a second proposer no sooner, and each duel starts their work again. */
  private static final long STUCK_LATER_PER_LEVEL_MS = 1000;

  /** Lets the observers of one failure, or of one rack's, be heard in the same decree. */
  private static final long GATHER_MS = 30;

  /** After a failure dozens of shards finish copying one by one, and nothing waits on that news. */
  private static final long GATHER_COPIES_MS = 100;

  /** Every peer handles every decree, so a larger pool takes routine changes in larger batches. */
  private static final int MEMBERS_PER_SPACING_MS = 16;

  private static final long LEAST_WORKER_SPACING_MS = 100;

  /** Well within the life of a petition. */
  private static final long MOST_WORKER_SPACING_MS = 1000;

  private static final long MOST_CALM_SPACING_MS = 250;

  private static final int MAX_APPLICATIONS = 4096;

  /** Every worker may plead at once, and must not crowd out what the stable peers ask. */
  private static final int MAX_REQUESTS = 1 << 17;

  private static final long PETITION_LIFE_MS = 2000;

  /** This many voters keep links to all the others, so that no election waits for a handshake. */
  static final int WARM_PROPOSERS = 2;

  private final Self self;
  private final SuspicionPolicy suspicionPolicy;
  private final AbsencePolicy absencePolicy;
  private final RemovalPolicy removalPolicy;
  private final Crowding crowding;
  private final ViewFeed feed;
  private final Joiner joiner;

  private final QuorumRead quorumRead;
  private final RefoundDate date;
  private final Alarm sitting;
  private final Expiring<PeerId, Application> applications;
  private final Expiring<Petition, Petition> requests;

  private @Nullable PaxosRound round;
  private boolean lowestBallotSpent;
  private long installedAtMs;

  /** The requests that the last draft weighed. */
  private List<Petition> weighed = List.of();

  private long draftId;

  public Proposer(
      Self self,
      SuspicionPolicy suspicionPolicy,
      RemovalPolicy removalPolicy,
      Crowding crowding,
      ViewFeed feed,
      Joiner joiner) {
    this.self = self;
    this.suspicionPolicy = suspicionPolicy;
    this.removalPolicy = removalPolicy;
    this.crowding = crowding;
    this.feed = feed;
    this.joiner = joiner;

    absencePolicy = new AbsencePolicy(self, removalPolicy);
    quorumRead = new QuorumRead(self, this::settle);
    date = new RefoundDate(self);
    sitting = new Alarm(self, this::sit);
    applications = new Expiring<>(self, MAX_APPLICATIONS);
    requests = new Expiring<>(self, MAX_REQUESTS);
  }

  boolean stuck() {
    return round != null
        && round.ageMs() > STUCK_AFTER_MS + crowding.level() * STUCK_LATER_PER_LEVEL_MS;
  }

  /** Takes petitions. Even none makes it look for suspects whose time is up. */
  public void take(List<Petition> petitions) {
    if (petitions.isEmpty()) {
      // A sitting takes along all that waits, and voters also hail each other only to be heard.
      long leftMs = removalPolicy.anyOverdue() ? spacingLeftMs() : workerSpacingLeftMs();
      sitting.setWithinMs(Math.max(GATHER_MS, leftMs));
    }
    for (Petition petition : petitions) {
      switch (petition) {
        case Accusation accusation -> suspicionPolicy.hear(accusation);
        case Presence(PeerId member) -> suspicionPolicy.notePresent(member);
        case Attendance attendance -> absencePolicy.hear(attendance);
        case Application application -> {
          crowding.hear(application.member().id(), application.starved());
          applications.put(application.member().id(), application, PETITION_LIFE_MS);
        }
        case Inquiry inquiry -> quorumRead.take(inquiry);
        case Plea plea -> {
          crowding.hear(plea.member(), plea.starved());
          removalPolicy.hear(plea);
          requests.put(plea, plea, PETITION_LIFE_MS);
        }
        case Resignation _, Amend _ -> requests.put(petition, petition, PETITION_LIFE_MS);
      }
      sitting.setWithinMs(mayWaitMs(petition));
    }
  }

  /** How long a petition may wait for others to share its decree. */
  private long mayWaitMs(Petition petition) {
    return switch (petition) {
      case Accusation accusation when accusation.evidence() == Evidence.REFUSED -> 0;
      case Accusation accusation when accusation.evidence() == Evidence.NEEDED ->
          Math.max(GATHER_MS, leftOfMs(usualSpacingMs()) / 2);
      case Attendance _, Inquiry _ -> Math.max(GATHER_MS, workerSpacingLeftMs());
      case Application application when application.member().workerOnly() ->
          Math.max(GATHER_MS, workerSpacingLeftMs());
      case Plea plea when !isStable(plea.member()) -> workerSpacingLeftMs();
      case Resignation(PeerId member) when !isStable(member) -> workerSpacingLeftMs();
      case Amend(AccountsRefused word) when !isStable(word.member()) -> workerSpacingLeftMs();
      case Amend(StopAmendment.ReadyToStop word) when !isStable(word.member()) ->
          workerSpacingLeftMs();
      case Amend(ProbationChange change) when change.members().stream().noneMatch(this::isStable) ->
          workerSpacingLeftMs();
      case Accusation _, Application _, Presence _ -> Math.max(GATHER_MS, spacingLeftMs());
      case Amend(ProbationChange change) ->
          change.stage() == Member.Probation.SILENT ? 0 : Math.max(GATHER_MS, calmSpacingLeftMs());
      case Amend(ShardAmendment.Whole _),
          Amend(ShardAmendment.Steady _),
          Amend(ShardAmendment.EndGrace _) ->
          Math.max(GATHER_COPIES_MS, calmSpacingLeftMs());
      case Amend(ReliefChange _), Amend(StopAmendment.ReadyToStop _) -> calmSpacingLeftMs();
      case Plea plea when plea.state() == Member.State.UP -> calmSpacingLeftMs();
      case Plea _, Resignation _, Amend _ -> spacingLeftMs();
    };
  }

  /** A petition outlives its member, and must not hurry the next view once that has gone. */
  private boolean isStable(PeerId id) {
    Member member = self.view().member(id);
    return member != null && !member.workerOnly();
  }

  private long workerSpacingLeftMs() {
    return leftOfMs(Math.clamp(fleetSpacingMs(), LEAST_WORKER_SPACING_MS, MOST_WORKER_SPACING_MS));
  }

  /** For news of stable peers that ends no outage. Each such view may be told to every worker. */
  private long calmSpacingLeftMs() {
    return Math.max(spacingLeftMs(), leftOfMs(Math.min(fleetSpacingMs(), MOST_CALM_SPACING_MS)));
  }

  private long fleetSpacingMs() {
    return self.view().roster().size() / MEMBERS_PER_SPACING_MS;
  }

  private long spacingLeftMs() {
    return leftOfMs(usualSpacingMs() * (1 + crowding.level()));
  }

  private long usualSpacingMs() {
    return self.view().roster().stable().size() / MEMBERS_PER_SPACING_MS;
  }

  private long leftOfMs(long spacingMs) {
    return Math.max(0, installedAtMs + spacingMs - self.nowMs());
  }

  public void receive(PeerId from, MembershipMessage message) {
    if (message instanceof Promised promise && promise.viewId() == self.viewId()) {
      date.hear(promise.disk(), promise.refoundClockMs());
    }
    if (message instanceof Present present) {
      quorumRead.receive(present);
    } else if (round != null) {
      round.receive(from, message);
    }
  }

  public void viewChanged() {
    if (round != null) {
      round.cancel();
      round = null;
    }
    if (self.viewId() == draftId) {
      // A resignation takes two views, and the second must not give the seat back.
      weighed.stream().filter(done -> !(done instanceof Resignation)).forEach(requests::remove);
    }
    lowestBallotSpent = false;
    date.forget();
    installedAtMs = self.nowMs();
    quorumRead.viewChanged();

    // What came during the election must wait its turn too, counted from this view.
    sitting.cancel();
    Stream.of(
            suspicionPolicy.standing(),
            absencePolicy.standing(),
            requests.values(),
            applications.values())
        .flatMap(List::stream)
        .mapToLong(this::mayWaitMs)
        .min()
        .ifPresent(sitting::setInMs);
  }

  private void sit() {
    Decree decree = round == null && self.seated() ? propose(List.of()) : null;
    if (decree == null) {

      return;
    }
    round = new PaxosRound(self, this);
    if (self.firstVoter() && !lowestBallotSpent && self.disk().vote().equals(Vote.NONE)) {
      lowestBallotSpent = true;
      round.startWithLowestBallot(decree);
    } else {
      round.start();
    }
  }

  /** Finishes any ballot that another proposer left half done. */
  private void settle() {
    if (round == null && self.seated()) {
      round = new PaxosRound(self, this);
      round.start();
    }
  }

  @Override
  public Collection<Address> unanswered(Map<Long, PeerId> answers) {
    Set<Address> addresses = new LinkedHashSet<>();
    Stream<Member> applicants = applications.values().stream().map(Application::member);
    Stream<Member> restarted = Stream.concat(applicants, joiner.restartedVoters().stream());
    Stream.concat(self.view().voters().stream(), restarted)
        .filter(peer -> self.view().voterOn(peer.disk()) != null)
        .filter(voter -> !answers.containsKey(voter.disk()))
        .forEach(voter -> addresses.add(voter.address()));
    return addresses;
  }

  @Override
  public boolean isQuorum(Map<Long, PeerId> answers) {
    return Quorums.isQuorum(self.view(), answers);
  }

  @Override
  public @Nullable Decree propose(List<Application> fromVoters) {

    try {
      return draft(fromVoters);
    } catch (RuntimeException defect) {
      // Whoever asked would ask the next voter, and stop that one too.
      List<Petition> harmful = weighed.stream().filter(this::breaksADraft).toList();
      if (harmful.isEmpty()) {
        throw defect;
      }
      self.bug("a change of the view was dropped after an internal error", defect);
      harmful.forEach(requests::remove);
      return draft(fromVoters);
    }
  }

  private boolean breaksADraft(Petition request) {
    ViewDraft alone = new ViewDraft(self.view(), self.wallMs());
    if (request instanceof Amend(Amendment amendment)) {
      alone.amend(amendment);
    }
    try {
      alone.finish(0);
      return false;
    } catch (RuntimeException _) {
      return true;
    }
  }

  private @Nullable Decree draft(List<Application> fromVoters) {
    if (self.admitted() && self.member().plannedStop().poolStopped()) {
      // The members exit one by one, and the last must not be left with all the votes and shards.
      return null;
    }
    ViewDraft draft = new ViewDraft(self.view(), date.wallMs());
    if (!self.admitted()) {
      draft.noteRestart();
    }
    if (self.disk().justRefounded()) {
      draft.noteRefound();
    }
    suspicionPolicy.suspect(draft);
    absencePolicy.suspect(draft);
    weighed = requests.values();
    for (Petition request : weighed) {
      switch (request) {
        case Plea plea -> removalPolicy.weigh(plea, suspicionPolicy.manyAccused(), draft);
        case Resignation(PeerId member) -> draft.resign(member);
        case Amend(ShardAmendment.Sideline sideline)
            when !sideline.broken() && suspicionPolicy.sheltered(sideline.replica()) -> {}
        case Amend(Amendment amendment) -> draft.amend(amendment);
        default -> throw new IllegalStateException("not a request: " + request);
      }
    }

    // The newest first: of two incarnations on one disk, it is the likelier to be alive.
    Stream.concat(fromVoters.stream(), applications.values().reversed().stream())
        .forEach(draft::admit);
    removalPolicy.removeOverdue(draft);
    draftId = self.random().nextLong();
    Decree decree = draft.finish(draftId);
    if (decree == null) {
      weighed.forEach(requests::remove);
    }
    return decree;
  }

  @Override
  public void closed(@Nullable Decree chosen) {
    Set<Address> electorate = new LinkedHashSet<>(unanswered(Map.of()));
    round = null;
    if (chosen != null) {
      AgreedView before = self.view();
      feed.announce(chosen, electorate);
      DecreeText.describe(chosen, before).ifPresent(self::log);
    }
  }

  /** Why the election is stuck, for an operator. */
  public Optional<String> waitingFor() {
    if (round == null || !stuck()) {
      return Optional.empty();
    }
    Map<Long, PeerId> answers = round.answers();
    List<Member> voters = self.view().voters();
    String missing = unanswered(answers).stream().map(Address::toString).collect(joining(", "));
    return Optional.of(
        ("Too few peers run for the pool to go on. Start the peers at %s on their data folders. If they run at new addresses, add this peer to their --join. If those are lost, run `allot recover`. (The view after epoch %d needs %d of its %d voters still running, or %d of their"
                + " disks; %d answered.)")
            .formatted(
                missing,
                self.epoch(),
                Quorums.majority(voters.size()),
                voters.size(),
                Quorums.recoveryQuorum(voters.size()),
                answers.size()));
  }

  /** Whether this peer is one of the {@link #WARM_PROPOSERS}. */
  public boolean warm() {
    return self.view().voters().stream()
        .limit(WARM_PROPOSERS)
        .anyMatch(v -> v.id().equals(self.id()));
  }

  public void membersChanged() {
    self.keepLinksTo(warm() ? self.view().voters() : List.of());
  }
}
