package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition.Accusation;
import dev.allot.membership.message.Petition.Evidence;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.ReplicaSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A voter's opinion on who should become a suspect.
 *
 * <p>Two accusers make a suspect, or one refused connection. Across a cut each side accuses the
 * other. So those that nobody hears go first, and what they said then no longer counts. Members
 * that still reach the voters are judged only once that has settled, those in most disputes first.
 */
public final class SuspicionPolicy {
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

  /** Members say that they are present this long before they accuse. */
  private static final long FIRST_HEARING_MS = 1000;

  private static final int MAX_REMEMBERED = 65_536;

  private record Dispute(PeerId accuser, PeerId subject) {}

  private record Charge(Accusation accusation, long sinceMs) {}

  private final Self self;
  private final Witnesses witnesses;
  private final RemovalPolicy removalPolicy;
  private final Expiring<PeerId, Boolean> present;
  private final Expiring<Dispute, Charge> charges;

  private long calmAtMs;
  private long hearingUntilMs = Long.MIN_VALUE;
  private long informedAtMs;
  private boolean manyAccused;

  public SuspicionPolicy(Self self, Witnesses witnesses, RemovalPolicy removalPolicy) {
    this.self = self;
    this.witnesses = witnesses;
    this.removalPolicy = removalPolicy;
    present = new Expiring<>(self, MAX_REMEMBERED);
    charges = new Expiring<>(self, MAX_REMEMBERED);
  }

  /** Whether a large failure is under way, as of the last draft. */
  public boolean manyAccused() {
    return manyAccused;
  }

  public void notePresent(PeerId member) {
    if (self.nowMs() >= hearingUntilMs) {
      informedAtMs = self.nowMs() + FIRST_HEARING_MS;
    }
    hearingUntilMs = self.nowMs() + SLOW_PRESENCE_LIFE_MS;
    present.put(member, true, manyAccused ? SLOW_PRESENCE_LIFE_MS : PRESENCE_LIFE_MS);
  }

  public void hear(Accusation accusation) {
    if (accusation.evidence() != Evidence.REFUSED) {
      notePresent(accusation.accuser());
    }
    Dispute dispute = new Dispute(accusation.accuser(), accusation.subject());
    Charge earlier = charges.get(dispute);
    long sinceMs = earlier == null ? self.nowMs() : earlier.sinceMs();
    charges.put(dispute, new Charge(accusation, sinceMs), ACCUSATION_LIFE_MS);
  }

  /** The accusations that the view does not show yet. */
  public List<Accusation> standing() {
    ViewDraft unchanged = new ViewDraft(self.view(), self.wallMs());
    return charges.values().stream()
        .map(Charge::accusation)
        .filter(accusation -> counts(accusation, unchanged))
        .toList();
  }

  /** Marks those against whom the evidence suffices. */
  public void suspect(ViewDraft draft) {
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
    boolean manyBefore = manyAccused;
    manyAccused =
        bySubject.values().stream().filter(against -> ageMs(against) < LONGEST_DISPUTE_MS).count()
            > MANY_ACCUSED;
    if (manyAccused && !manyBefore) {
      calmAtMs = self.nowMs() + CALM_MS;
    }
    List<PeerId> subjects = new ArrayList<>(bySubject.keySet());
    subjects.sort(
        Comparator.comparing(present::has)
            .thenComparingInt(subject -> -disputes.getOrDefault(subject, 0)));
    for (PeerId subject : subjects) {
      List<Charge> standing =
          requireNonNull(bySubject.get(subject)).stream()
              .filter(charge -> counts(charge.accusation(), draft))
              .toList();
      if (!standing.isEmpty()) {
        weigh(subject, standing, bySubject.keySet(), draft);
      }
    }
  }

  private void weigh(PeerId subject, List<Charge> standing, Set<PeerId> accused, ViewDraft draft) {
    Evidence strongest =
        Collections.max(standing.stream().map(charge -> charge.accusation().evidence()).toList());
    if (strongest != Evidence.REFUSED && sheltered(subject)) {
      // The far side of a cut is the smaller one, so most of a far member's witnesses accuse it.
      if (standing.size() > 1 && witnesses.mostAreLostOr(subject, accusers(standing)::contains)) {
        draft.mark(subject, State.SUSPECT);
      }
      return;
    }
    boolean lastTwo = self.view().roster().trusted() <= 2;
    if (standing.size() == 1 && (strongest != Evidence.SILENT || lastTwo)) {
      weighLone(standing.getFirst(), draft);
      return;
    }
    if (strongest != Evidence.SILENT || silenceSuffices(subject, standing, accused)) {
      removalPolicy.noteNoQuarrel(subject);
      draft.mark(subject, State.SUSPECT);
      if (!present.has(subject)) {
        calmAtMs = self.nowMs() + CALM_MS;
      }
    }
  }

  /**
   * While a cut spreads, its far side still outvotes single members of this one. Shards that were
   * taken from those would move across, and be out of reach until the healing.
   */
  public boolean sheltered(PeerId member) {
    return manyAccused && present.has(member) && self.nowMs() < calmAtMs;
  }

  /** Weighs the word of neighbours, who can work without the subject. */
  private boolean silenceSuffices(PeerId subject, List<Charge> standing, Set<PeerId> accused) {
    long ageMs = ageMs(standing);
    boolean lone = standing.size() == 1;
    if (present.has(subject)) {
      // One broken link between neighbours harms nothing.
      return !lone && ageMs >= (self.nowMs() >= calmAtMs ? CALM_MS : LONGEST_DISPUTE_MS);
    }
    if (manyAccused && self.nowMs() < informedAtMs) {
      // A voter that takes over in a large failure has missed the defences, and would find all
      // silent.
      return false;
    }
    Set<PeerId> accusers = accusers(standing);
    // A witness that has fallen silent itself can clear nobody.
    if (witnesses.mostAreLostOr(
        subject, id -> accusers.contains(id) || (accused.contains(id) && !present.has(id)))) {
      return true;
    }
    return manyAccused ? ageMs >= DEFENCE_WAIT_MS : !lone || ageMs >= LONE_WAIT_MS;
  }

  private static Set<PeerId> accusers(List<Charge> against) {
    return against.stream()
        .map(charge -> charge.accusation().accuser())
        .collect(Collectors.toSet());
  }

  private long ageMs(List<Charge> against) {
    return self.nowMs() - against.stream().mapToLong(Charge::sinceMs).min().orElseThrow();
  }

  private boolean counts(Accusation accusation, ViewDraft draft) {
    Member accuser = draft.member(accusation.accuser());
    if (accuser != null
        && accuser.onProbation()
        && accusation.evidence() != Evidence.REFUSED
        && self.view().roster().trusted() > ReplicaSet.COPIES) {
      // One that loses packets, or has just been cut off, finds healthy peers silent.
      return false;
    }
    return Stream.of(accusation.accuser(), accusation.subject())
        .allMatch(
            party -> draft.trusts(party) && accusation.epoch() >= removalPolicy.restoredIn(party));
  }

  private void weighLone(Charge charge, ViewDraft draft) {
    PeerId accuser = charge.accusation().accuser();
    PeerId subject = charge.accusation().subject();
    Evidence evidence = charge.accusation().evidence();
    // A firewall can refuse connections too, so an accuser that was wrong before must wait.
    if (evidence == Evidence.REFUSED && removalPolicy.quarrelsOf(accuser) == 0) {
      decideQuarrel(subject, accuser, draft);
    } else if (self.nowMs() - charge.sinceMs() < LONE_WAIT_MS) {
      return;
    } else if (self.view().roster().trusted() <= 2) {
      decideQuarrel(subject, accuser, draft);
    } else if (!present.has(subject)) {
      // A member that was only slow has no quarrel with anyone, and must not be removed for one.
      draft.mark(subject, State.SUSPECT);
    } else if (removalPolicy.quarrelsOf(accuser) > removalPolicy.quarrelsOf(subject)) {
      decideQuarrel(accuser, subject, draft);
    } else {
      decideQuarrel(subject, accuser, draft);
    }
  }

  private void decideQuarrel(PeerId loser, PeerId winner, ViewDraft draft) {
    removalPolicy.noteQuarrel(loser, winner);
    draft.mark(loser, State.SUSPECT);
  }
}
