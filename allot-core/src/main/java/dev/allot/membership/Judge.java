package dev.allot.membership;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.membership.Petition.Accusation;
import dev.allot.membership.Petition.Evidence;
import dev.allot.membership.Petition.Plea;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A voter's opinion on who is suspect, who is fit again, and whose time is up.
 *
 * <p>Two accusers make a suspect, or one refused connection. Across a cut each side accuses the
 * other. So those that nobody hears go first, and what they said then no longer counts. Members
 * that still reach the voters are judged only once that has settled, those in most disputes first.
 */
final class Judge {
  /** With the 2 s that suspicion takes, this is 15 s of silence. */
  private static final long REMOVE_AFTER_MS = 13_000;

  private static final long PARDON_AFTER_MS = 5000;
  private static final long PARDON_MEMORY_MS = 60_000;

  private static final long ACCUSATION_LIFE_MS = 1000;
  private static final long PRESENCE_LIFE_MS = 1500;

  /** How long a lone accusation waits for a second one. */
  private static final long LONE_WAIT_MS = 1000;

  /** With more accused at once, paths to the voters are failing too, and a defence may be slow. */
  private static final int MANY_ACCUSED = 8;

  private static final long DEFENCE_WAIT_MS = 6000;
  private static final long SLOW_PRESENCE_LIFE_MS = 3500;

  /** Disputes between members that are heard wait for this much calm, but not for ever. */
  private static final long CALM_MS = 5000;

  private static final long LONGEST_DISPUTE_MS = 40_000;

  /** A member that loses this many quarrels in a row is not restored, and so is removed. */
  private static final int MAX_QUARRELS = 3;

  private static final long MEMORY_MS = 120_000;
  private static final int MAX_REMEMBERED = 65_536;

  private record Dispute(PeerId accuser, PeerId subject) {}

  private record Charge(Accusation accusation, long sinceMs) {}

  private record Suspicion(long epoch, long sinceClockMs) {}

  private final Self self;
  private final Strain strain;
  private final Witnesses witnesses;
  private final Expiring<PeerId, Long> pardons;
  private final Expiring<PeerId, Boolean> present;
  private final Expiring<Dispute, Charge> charges;
  private final Expiring<PeerId, Long> restoredInEpoch;

  /** For a member that one other's word alone made suspect: that other. */
  private final Expiring<PeerId, PeerId> opponents;

  /** How often each member was party to a dispute in which both turned out to be alive. */
  private final Expiring<PeerId, Integer> quarrels;

  private Map<PeerId, Suspicion> suspicions = new LinkedHashMap<>();

  /** Runs only while a suspect could have been heard: this peer is awake and hears a majority. */
  private long clockMs;

  private long calmAtMs;
  private boolean manyAccused;

  Judge(Self self, Strain strain, Witnesses witnesses) {
    this.strain = strain;
    pardons = new Expiring<>(self, MAX_REMEMBERED);
    this.self = self;
    this.witnesses = witnesses;
    present = new Expiring<>(self, MAX_REMEMBERED);
    charges = new Expiring<>(self, MAX_REMEMBERED);
    restoredInEpoch = new Expiring<>(self, MAX_REMEMBERED);
    opponents = new Expiring<>(self, MAX_REMEMBERED);
    quarrels = new Expiring<>(self, MAX_REMEMBERED);
  }

  void advanceClock(long elapsedMs) {
    clockMs += elapsedMs;
  }

  void viewChanged() {
    Map<PeerId, Suspicion> before = suspicions;
    suspicions = new LinkedHashMap<>();
    if (!self.seated()) {
      return;
    }
    for (Member suspect : self.view().roster().suspects()) {
      Suspicion known = before.remove(suspect.id());
      suspicions.put(suspect.id(), known != null ? known : new Suspicion(self.epoch(), clockMs));
    }
    before.keySet().stream().filter(id -> self.view().member(id) != null).forEach(this::restored);
  }

  private void restored(PeerId member) {
    restoredInEpoch.put(member, self.epoch(), MEMORY_MS);
    PeerId opponent = opponents.get(member);
    if (opponent != null) {
      opponents.remove(member);
      quarrels.put(member, quarrelsOf(member) + 1, MEMORY_MS);
      quarrels.put(opponent, quarrelsOf(opponent) + 1, MEMORY_MS);
    }
  }

  private int quarrelsOf(PeerId member) {
    return requireNonNullElse(quarrels.get(member), 0);
  }

  void notePresent(PeerId member) {

    present.put(member, true, manyAccused ? SLOW_PRESENCE_LIFE_MS : PRESENCE_LIFE_MS);
  }

  void hear(Accusation accusation) {
    if (accusation.evidence() != Evidence.REFUSED) {
      notePresent(accusation.accuser());
    }
    Dispute dispute = new Dispute(accusation.accuser(), accusation.subject());
    Charge earlier = charges.get(dispute);
    long sinceMs = earlier == null ? self.nowMs() : earlier.sinceMs();
    charges.put(dispute, new Charge(accusation, sinceMs), ACCUSATION_LIFE_MS);
  }

  /** Whether a refused connection has been reported that the view does not show yet. */
  boolean hasRefusals() {
    Draft unchanged = new Draft(self.view());
    return charges.values().stream()
        .map(Charge::accusation)
        .anyMatch(
            accusation ->
                accusation.evidence() == Evidence.REFUSED && counts(accusation, unchanged));
  }

  /** Marks those against whom the evidence suffices. */
  void suspect(Draft draft) {
    Map<PeerId, List<Charge>> bySubject = new LinkedHashMap<>();
    Map<PeerId, Integer> disputes = new HashMap<>();
    for (Charge charge : charges.values()) {
      Accusation accusation = charge.accusation();
      if (counts(accusation, draft)) {
        bySubject.computeIfAbsent(accusation.subject(), _ -> new ArrayList<>()).add(charge);
        disputes.merge(accusation.subject(), 1, Integer::sum);
        disputes.merge(accusation.accuser(), 1, Integer::sum);
      }
    }
    manyAccused =
        bySubject.values().stream().filter(against -> ageMs(against) < LONGEST_DISPUTE_MS).count()
            > MANY_ACCUSED;
    List<PeerId> subjects = new ArrayList<>(bySubject.keySet());
    subjects.sort(
        Comparator.comparing(present::has)
            .thenComparingInt(subject -> -disputes.getOrDefault(subject, 0)));
    for (PeerId subject : subjects) {
      List<Charge> standing =
          requireNonNull(bySubject.get(subject)).stream()
              .filter(charge -> counts(charge.accusation(), draft))
              .toList();
      boolean onlySilent =
          standing.stream().allMatch(charge -> charge.accusation().evidence() == Evidence.SILENT);
      if (standing.size() == 1 && (!onlySilent || self.view().roster().trusted() <= 2)) {
        weighLone(standing.getFirst(), draft);
      } else if (!standing.isEmpty()
          && (onlySilent
              ? silenceSuffices(subject, standing, bySubject.keySet())
              : !sheltered(subject))) {
        opponents.remove(subject);
        draft.mark(subject, State.SUSPECT);
        calmAtMs = present.has(subject) ? calmAtMs : self.nowMs() + CALM_MS;
      }
    }
  }

  /**
   * While a cut spreads, its far side still outvotes single members of this one. Shards that were
   * taken from those would move across, and be out of reach until the healing.
   */
  boolean sheltered(PeerId member) {
    return manyAccused && present.has(member);
  }

  /** Weighs the word of neighbours, who can work without the subject. */
  private boolean silenceSuffices(PeerId subject, List<Charge> standing, Set<PeerId> accused) {
    long ageMs = ageMs(standing);
    boolean lone = standing.size() == 1;
    if (present.has(subject)) {
      // One broken link between neighbours harms nothing.
      return !lone && ageMs >= (self.nowMs() >= calmAtMs ? CALM_MS : LONGEST_DISPUTE_MS);
    }
    Set<PeerId> accusers =
        standing.stream().map(charge -> charge.accusation().accuser()).collect(Collectors.toSet());
    // A witness that has fallen silent itself can clear nobody.
    if (witnesses.mostAreLostOr(
        subject, id -> accusers.contains(id) || (accused.contains(id) && !present.has(id)))) {
      return true;
    }
    return manyAccused ? ageMs >= DEFENCE_WAIT_MS : !lone || ageMs >= LONE_WAIT_MS;
  }

  private long ageMs(List<Charge> against) {
    return self.nowMs() - against.stream().mapToLong(Charge::sinceMs).min().orElseThrow();
  }

  private boolean counts(Accusation accusation, Draft draft) {
    return Stream.of(accusation.accuser(), accusation.subject())
        .allMatch(
            party ->
                draft.trusts(party)
                    && accusation.epoch() >= requireNonNullElse(restoredInEpoch.get(party), 0L));
  }

  private void weighLone(Charge charge, Draft draft) {
    PeerId accuser = charge.accusation().accuser();
    PeerId subject = charge.accusation().subject();
    Evidence evidence = charge.accusation().evidence();
    // A firewall can refuse connections too, so an accuser that was wrong before must wait.
    if (evidence == Evidence.REFUSED && quarrelsOf(accuser) == 0) {
      decideQuarrel(subject, accuser, draft);
    } else if (self.nowMs() - charge.sinceMs() < LONE_WAIT_MS) {
      return;
    } else if (self.view().roster().trusted() <= 2) {
      decideQuarrel(subject, accuser, draft);
    } else if (manyAccused || !present.has(subject)) {
      // A member that was only slow has no quarrel with anyone, and must not be removed for one.
      draft.mark(subject, State.SUSPECT);
    } else if (quarrelsOf(accuser) > quarrelsOf(subject)) {
      decideQuarrel(accuser, subject, draft);
    } else {
      decideQuarrel(subject, accuser, draft);
    }
  }

  private void decideQuarrel(PeerId loser, PeerId winner, Draft draft) {
    opponents.put(loser, winner, MEMORY_MS);
    draft.mark(loser, State.SUSPECT);
  }

  /** Grants a member's wish to drain, or a suspect's to be restored. */
  void weigh(Plea plea, Draft draft) {
    Member member = draft.member(plea.member());
    Suspicion suspicion = suspicions.get(plea.member());
    if (member == null || member.state() != State.SUSPECT) {
      if (plea.state() == State.DRAINING) {
        draft.mark(plea.member(), State.DRAINING);
      }
    } else if (suspicion != null
        && plea.epoch() >= suspicion.epoch()
        && quarrelsOf(plea.member()) < MAX_QUARRELS
        && (fitAgain(plea) || pardon(plea.member(), suspicion))) {
      draft.mark(plea.member(), plea.state());
    }
  }

  /**
   * While many are accused, few have steady links, and to reach the voters is enough. A suspect
   * chairs only if no trusted voter answers, and then the suspects are the pool.
   */
  private boolean fitAgain(Plea plea) {
    return plea.steady() || manyAccused || self.is(State.SUSPECT);
  }

  /**
   * A suspect that still pleads may be only too starved for steady links. It is believed once, and
   * only in a pool that has lately been slow, as a peer behind a partial cut pleads too.
   */
  private boolean pardon(PeerId member, Suspicion suspicion) {
    Long pardonedIn = pardons.get(member);
    boolean due =
        strain.wary()
            && clockMs - suspicion.sinceClockMs() >= PARDON_AFTER_MS
            && (pardonedIn == null || pardonedIn == suspicion.epoch());
    if (due) {
      pardons.put(member, suspicion.epoch(), PARDON_MEMORY_MS);
    }
    return due;
  }

  boolean anyOverdue() {
    return !suspicions.isEmpty() && suspicions.values().stream().anyMatch(this::overdue);
  }

  private boolean overdue(Suspicion suspicion) {
    return clockMs - suspicion.sinceClockMs() >= REMOVE_AFTER_MS && !self.is(State.SUSPECT);
  }

  void removeOverdue(Draft draft) {
    suspicions.forEach(
        (id, suspicion) -> {
          Member member = draft.member(id);
          if (overdue(suspicion) && member != null && member.state() == State.SUSPECT) {
            draft.remove(id);
          }
        });
  }
}
