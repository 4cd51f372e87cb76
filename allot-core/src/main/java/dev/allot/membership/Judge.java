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
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A voter's opinion on who is suspect, who is fit again, and whose time is up.
 *
 * <p>Two accusers make a suspect, or one refused connection. Across a cut each side accuses the
 * other, so the members in most disputes go first, and what they say then no longer counts.
 */
final class Judge {
  /** With the 2 s that suspicion takes, this is 15 s of silence. */
  private static final long REMOVE_AFTER_MS = 13_000;

  private static final long ACCUSATION_LIFE_MS = 1000;

  /** How long a lone accusation waits for a second one. */
  private static final long LONE_WAIT_MS = 1000;

  /** A member that loses this many quarrels in a row is not restored, and so is removed. */
  private static final int MAX_QUARRELS = 3;

  private static final long MEMORY_MS = 120_000;
  private static final int MAX_REMEMBERED = 65_536;

  private record Dispute(PeerId accuser, PeerId subject) {}

  private record Charge(Accusation accusation, long sinceMs) {}

  private record Suspicion(long epoch, long sinceClockMs) {}

  private final Self self;
  private final Consumer<PeerId> probe;
  private final Expiring<Dispute, Charge> charges;
  private final Expiring<PeerId, Long> restoredInEpoch;

  /** For a member that one other's word alone made suspect: that other. */
  private final Expiring<PeerId, PeerId> opponents;

  /** How often each member was party to a dispute in which both turned out to be alive. */
  private final Expiring<PeerId, Integer> quarrels;

  private Map<PeerId, Suspicion> suspicions = new LinkedHashMap<>();

  /** Runs only while a suspect could have been heard: this peer is awake and hears a majority. */
  private long clockMs;

  Judge(Self self, Consumer<PeerId> probe) {
    this.self = self;
    this.probe = probe;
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

  void hear(Accusation accusation) {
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
    List<PeerId> subjects = new ArrayList<>(bySubject.keySet());
    subjects.sort(Comparator.comparingInt(subject -> -disputes.getOrDefault(subject, 0)));
    for (PeerId subject : subjects) {
      List<Charge> standing =
          requireNonNull(bySubject.get(subject)).stream()
              .filter(charge -> counts(charge.accusation(), draft))
              .toList();
      if (standing.size() > 1) {
        opponents.remove(subject);
        draft.mark(subject, State.SUSPECT);
      } else if (standing.size() == 1) {
        weighLone(standing.getFirst(), draft);
      }
    }
  }

  private boolean counts(Accusation accusation, Draft draft) {
    return Stream.of(accusation.accuser(), accusation.subject())
        .allMatch(
            party -> {
              Member member = draft.member(party);
              return member != null
                  && member.state() != State.SUSPECT
                  && accusation.epoch() >= requireNonNullElse(restoredInEpoch.get(party), 0L);
            });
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
    } else if (evidence == Evidence.SILENT) {
      // One broken link between neighbours harms nothing, but the other observers may be dead too.
      probe.accept(subject);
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
        // A suspect chairs only if no trusted voter answers. Then the suspects are the pool.
        && (plea.steady() || self.is(State.SUSPECT))) {
      draft.mark(plea.member(), plea.state());
    }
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
