package dev.allot.membership.detector;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition.Plea;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.JoinTokens;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A voter's opinion on the suspects: who is fit again, and whose time is up. */
public final class RemovalPolicy {
  private static final long PARDON_AFTER_MS = 5000;
  private static final long PARDON_MEMORY_MS = 60_000;

  /** A suspect that is starved and still pleads is restored by now, rather than removed. */
  private static final long MERCY_AFTER_MS = 30_000;

  /** A member that loses this many quarrels in a row is removed, unless it is starved. */
  private static final int MAX_QUARRELS = 3;

  /** A pool that has worked this long without a stopped voter no longer expects it back. */
  private static final long SEAT_KEPT_MS = Duration.ofDays(1).toMillis();

  /** When more workers than this are silent, these few show whether they are only starved. */
  private static final int MOST_WORKER_PROBES = 128;

  private static final long MEMORY_MS = 120_000;
  private static final int MAX_REMEMBERED = 65_536;

  private final Self self;
  private final LocalHealth health;
  private final Crowding crowding;
  private final Expiring<PeerId, Long> pardons;
  private final Expiring<PeerId, Long> restoredInEpoch;

  /** For a member that one other's word alone made suspect: that other. */
  private final Expiring<PeerId, PeerId> opponents;

  /** How often each member was party to a dispute in which both turned out to be alive. */
  private final Expiring<PeerId, Integer> quarrels;

  private Map<PeerId, Suspicion> suspicions = new LinkedHashMap<>();

  private final Map<PeerId, Long> stoppedAtMs = new LinkedHashMap<>();

  /** Runs only while a suspect could have been heard: this peer is awake and hears a majority. */
  private long clockMs;

  private int workerProbes;
  private JoinTokens tokens = JoinTokens.NONE;

  public RemovalPolicy(Self self, LocalHealth health, Crowding crowding) {
    this.self = self;
    this.health = health;
    this.crowding = crowding;
    pardons = new Expiring<>(self, MAX_REMEMBERED);
    restoredInEpoch = new Expiring<>(self, MAX_REMEMBERED);
    opponents = new Expiring<>(self, MAX_REMEMBERED);
    quarrels = new Expiring<>(self, MAX_REMEMBERED);
  }

  public void advanceClock(long elapsedMs) {
    clockMs += elapsedMs;
  }

  public void viewChanged() {
    Map<PeerId, Suspicion> before = suspicions;
    suspicions = new LinkedHashMap<>();
    List<PeerId> stopped = self.view().stoppedVoters().stream().map(Member::id).toList();
    stoppedAtMs.keySet().retainAll(stopped);
    stopped.forEach(voter -> stoppedAtMs.putIfAbsent(voter, clockMs));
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

  int quarrelsOf(PeerId member) {
    return requireNonNullElse(quarrels.get(member), 0);
  }

  /** Zero unless the member has lately been a suspect. */
  long restoredIn(PeerId member) {
    return requireNonNullElse(restoredInEpoch.get(member), 0L);
  }

  void noteQuarrel(PeerId loser, PeerId winner) {
    opponents.put(loser, winner, MEMORY_MS);
  }

  void noteNoQuarrel(PeerId suspect) {
    opponents.remove(suspect);
  }

  public void hear(Plea plea) {
    Suspicion suspicion = suspicions.get(plea.member());
    if (suspicion == null) {
      return;
    }
    boolean slow = plea.starved() || health.starved(self.nowMs());
    suspicion.pleaded(slow, clockMs);
    if (plea.starved()) {
      suspicion.pleadedStarvation();
    }
    if (slow) {
      noteNoQuarrel(plea.member());
    }
  }

  /** Grants a member's wish to drain or to be suspected, or a suspect's to be restored. */
  public void weigh(Plea plea, boolean manyAccused, ViewDraft draft) {
    if (plea.stopping()) {
      draft.markStopping(plea.member());
    }
    Member member = draft.member(plea.member());
    Suspicion suspicion = suspicions.get(plea.member());
    if (plea.state() == State.SUSPECT) {
      if (plea.epoch() >= restoredIn(plea.member())) {
        draft.mark(plea.member(), State.SUSPECT);
      }
    } else if (member == null || member.state() != State.SUSPECT) {
      if (plea.state() == State.DRAINING) {
        draft.mark(plea.member(), State.DRAINING);
      }
    } else if (suspicion != null
        && plea.epoch() >= suspicion.epoch()
        && (believed(plea, manyAccused, suspicion) || mercy(plea, suspicion))) {
      draft.mark(plea.member(), plea.state());
    }
  }

  private boolean believed(Plea plea, boolean manyAccused, Suspicion suspicion) {
    return quarrelsOf(plea.member()) < MAX_QUARRELS
        && (fitAgain(plea, manyAccused) || pardon(plea.member(), suspicion));
  }

  /**
   * While many are accused, few have steady links, and most of them are enough. A suspect proposes
   * only if no trusted voter answers, and then the suspects are the pool.
   */
  private boolean fitAgain(Plea plea, boolean manyAccused) {
    return plea.steady() || (manyAccused && plea.heardByMost()) || self.is(State.SUSPECT);
  }

  /**
   * A suspect that still pleads may be only too starved for steady links. It is believed once, and
   * only in a pool that has lately been slow, as a peer behind a partial cut pleads too.
   */
  private boolean pardon(PeerId member, Suspicion suspicion) {
    Long pardonedIn = pardons.get(member);
    boolean due =
        health.wary()
            && suspicion.ageMs(clockMs) >= PARDON_AFTER_MS
            && (pardonedIn == null || pardonedIn == suspicion.epoch());
    if (due) {
      pardons.put(member, suspicion.epoch(), PARDON_MEMORY_MS);
    }
    return due;
  }

  private boolean mercy(Plea plea, Suspicion suspicion) {
    return plea.starved() && suspicion.ageMs(clockMs) >= MERCY_AFTER_MS;
  }

  /** Asks the processes of the suspects that have been silent for a while whether they run. */
  public void probeSilent() {
    boolean crowded = crowding.level() > 0;
    for (Member suspect : self.view().roster().suspects()) {
      Suspicion suspicion = suspicions.get(suspect.id());
      if (suspicion != null && suspicion.probeDue(clockMs)) {
        boolean revoked = isRevoked(suspect);
        if (!revoked && (!suspect.workerOnly() || workerProbes < MOST_WORKER_PROBES)) {
          probe(suspect, suspicion);
        } else if (revoked || !crowded) {
          suspicion.probeBegan(clockMs);
          suspicion.probeEnded(false, clockMs);
        }
      }
    }
  }

  private void probe(Member suspect, Suspicion suspicion) {
    int count = suspect.workerOnly() ? 1 : 0;
    workerProbes += count;
    suspicion.probeBegan(clockMs);
    self.probe(
        suspect,
        running -> {
          workerProbes -= count;
          suspicion.probeEnded(running, clockMs);
          crowding.hear(suspect.id(), running);
        });
  }

  public boolean anyOverdue() {
    return !(suspicions.isEmpty() && stoppedAtMs.isEmpty())
        && !self.is(State.SUSPECT)
        && (suspicions.values().stream().anyMatch(suspicion -> suspicion.ranOut(clockMs))
            || longStopped().findAny().isPresent());
  }

  private Stream<PeerId> longStopped() {
    return stoppedAtMs.entrySet().stream()
        .filter(voter -> clockMs - voter.getValue() >= SEAT_KEPT_MS)
        .map(Map.Entry::getKey);
  }

  /** That its process runs excuses nothing. */
  private boolean isRevoked(Member suspect) {
    tokens = tokens.following(self.view().poolConfig());
    return suspect.credential() != null && tokens.termsOf(suspect.credential()) == null;
  }

  public void removeOverdue(ViewDraft draft) {
    if (self.is(State.SUSPECT)) {
      return;
    }
    probeSilent();
    longStopped().forEach(draft::unseat);
    boolean crowded = crowding.level() > 0;
    suspicions.forEach(
        (id, suspicion) -> {
          if (suspicion.warrantsRemoval(crowded, clockMs)) {
            draft.removeSuspect(id);
          }
        });
  }
}
