package dev.allot.membership.consensus;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.detector.CheckIns;
import dev.allot.membership.detector.LocalHealth;
import dev.allot.membership.detector.VoterLiveness;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.MembershipMessage.PetitionReceipt;
import dev.allot.membership.message.MembershipMessage.Petitions;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Accusation;
import dev.allot.membership.message.Petition.Attendance;
import dev.allot.membership.message.Petition.Evidence;
import dev.allot.membership.message.Petition.Presence;
import dev.allot.membership.rules.Quorums;
import dev.allot.view.Member;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes petitions toward a proposer. A peer without a seat hands them to a voter picked by its id,
 * and a voter to the first voter that answers, which may be itself. So the reports of a large
 * failure cost each voter a few new links, and the proposer none.
 */
public final class PetitionForwarder {
  private static final long MIN_TIMEOUT_MS = 200;
  private static final long MAX_TIMEOUT_MS = 4000;

  /**
   * In a large failure each voter is dialled by its part of the pool at once. Peers that moved on
   * before it got to them would dial all the voters, and stall them all.
   */
  private static final int MEMBERS_PER_DIAL_MS = 3;

  private static final long SHUN_SILENT_MS = 10_000;
  private static final long SHUN_UNABLE_MS = 2000;

  /** How long a receipt proves that this peer can hear the voter. */
  private static final long PROOF_LIFE_MS = 1500;

  private static final long REPORT_LIFE_MS = 750;
  private static final long PETITION_LIFE_MS = 3000;
  private static final int MAX_WAITING = 8192;

  private static final long SLOWNESS_MEMORY_MS = 5000;

  private record Trip(Member voter, long sentAtMs, List<Petition> petitions) {}

  private final Self self;
  private final Proposer proposer;
  private final LocalHealth health;
  private final VoterLiveness liveness;
  private final CheckIns checkIns;
  private final Expiring<Petition, Petition> outbox;
  private final Expiring<Long, Long> silentDisks;
  private final Expiring<Long, Boolean> unableDisks;
  private final Expiring<Long, Boolean> provenDisks;
  private final Alarm departure;
  private final Alarm timeout;
  private @Nullable Trip trip;
  private boolean hailing;
  private int misses;
  private long slowestReceiptMs;
  private long slowestReceiptAtMs;

  public PetitionForwarder(
      Self self, Proposer proposer, LocalHealth health, VoterLiveness liveness, CheckIns checkIns) {
    this.checkIns = checkIns;
    this.self = self;
    this.proposer = proposer;
    this.health = health;
    this.liveness = liveness;
    outbox = new Expiring<>(self, MAX_WAITING);
    silentDisks = new Expiring<>(self, 2 * Quorums.MAX);
    unableDisks = new Expiring<>(self, 2 * Quorums.MAX);
    provenDisks = new Expiring<>(self, 2 * Quorums.MAX);
    departure = new Alarm(self, this::depart);
    timeout = new Alarm(self, this::timedOut);
  }

  public void submit(Petition petition) {
    boolean fleeting = petition instanceof Accusation || restsOnSilence(petition);
    outbox.put(petition, petition, fleeting ? REPORT_LIFE_MS : PETITION_LIFE_MS);
    departure.setWithinMs(0);
  }

  /**
   * Reaches a proposer with nothing to say. That finds one that works, and opens the links to it.
   */
  public void hail() {
    hailing = true;
    departure.setWithinMs(0);
  }

  public void receive(PeerId from, Petitions batch, boolean willing) {
    // A restarted disk that is behind may have lost its seat, and must then knock like any other.
    boolean stale = batch.epoch() < self.epoch() && self.view().member(from) == null;
    if (stale) {
      self.send(batch.replyTo(), from, new NewerView(self.epoch(), self.address()));
    }
    boolean taken =
        willing && !stale && self.seated() && !(proposer.stuck() && isSelf(destination()));
    PetitionReceipt receipt = new PetitionReceipt(self.disk().id(), batch.sentAtMs(), taken);
    self.send(batch.replyTo(), from, receipt);
    if (taken) {
      batch.petitions().forEach(this::submit);
      hail();
    }
  }

  public void receive(PetitionReceipt receipt) {
    long tookMs = self.nowMs() - receipt.sentAtMs();
    if (tookMs > slowReceiptMs() && tookMs < MAX_TIMEOUT_MS) {
      slowestReceiptMs = tookMs;
      slowestReceiptAtMs = self.nowMs();
    }
    if (receipt.taken()) {
      misses = 0;
      silentDisks.remove(receipt.disk());
      unableDisks.remove(receipt.disk());
      provenDisks.put(receipt.disk(), true, PROOF_LIFE_MS + slowReceiptMs());
    }
    if (trip == null
        || trip.voter().disk() != receipt.disk()
        || trip.sentAtMs() != receipt.sentAtMs()) {
      return;
    }
    if (receipt.taken()) {
      trip.petitions().forEach(outbox::remove);
      endTrip();
    } else {
      giveUpOn(trip.voter());
    }
  }

  /**
   * How long a receipt has lately taken at worst. One old hiccup must not slow the next failover.
   */
  private long slowReceiptMs() {
    return self.nowMs() - slowestReceiptAtMs < SLOWNESS_MEMORY_MS ? slowestReceiptMs : 0;
  }

  public void refused(Address address) {
    for (Member voter : self.view().voters()) {
      if (voter.address().equals(address)) {
        giveUpOn(voter);
      }
    }
  }

  private void timedOut() {
    misses++;
    // Those passed over stay so while the search goes on, or it would never get past many of them.
    silentDisks.values().forEach(disk -> silentDisks.put(disk, disk, SHUN_SILENT_MS));
    // Waiting for each in turn would take a minute if a rack of the oldest voters has lost power.
    self.view().voters().stream()
        .filter(other -> liveness.missed(other.id()))
        .forEach(other -> silentDisks.put(other.disk(), other.disk(), SHUN_SILENT_MS));
    Member voter = requireNonNull(trip).voter();
    silentDisks.put(voter.disk(), voter.disk(), SHUN_SILENT_MS);
    moveOnFrom(voter);
  }

  private void giveUpOn(Member voter) {
    silentDisks.remove(voter.disk());
    unableDisks.put(voter.disk(), true, SHUN_UNABLE_MS);
    moveOnFrom(voter);
  }

  private void moveOnFrom(Member voter) {
    if (trip != null && trip.voter().disk() == voter.disk()) {
      hailing = true;
      endTrip();
    }
  }

  private void endTrip() {
    trip = null;
    timeout.cancel();
    departure.setWithinMs(0);
  }

  /** One trip at a time, so that petitions gather into batches when there are many. */
  private void depart() {
    List<Petition> waiting = outbox.values();
    if (trip != null || !(self.admitted() || self.seated()) || (waiting.isEmpty() && !hailing)) {
      return;
    }
    hailing = false;
    Member voter = destination();
    if (voter == null) {
      silentDisks.clear();
      unableDisks.clear();
    } else if (isSelf(voter)) {
      outbox.clear();
      proposer.take(waiting);
    } else {
      // A deaf peer finds everyone silent, so only one that hears the voter may say that of others.
      boolean proven = provenDisks.has(voter.disk());
      List<Petition> load = waiting.stream().filter(p -> proven || !restsOnSilence(p)).toList();
      trip = new Trip(voter, self.nowMs(), load);
      self.send(
          voter.address(),
          new Petitions(
              self.pool(), self.ancestry(), self.epoch(), self.address(), self.nowMs(), load));
      timeout.setInMs(patienceMs(voter));
    }
  }

  private long patienceMs(Member voter) {
    boolean warm = self.seated() && self.view().voters().indexOf(voter) < Proposer.WARM_PROPOSERS;
    long dialMs = warm ? 0 : self.view().roster().stable().size() / MEMBERS_PER_DIAL_MS;
    long slownessMs = 50L * misses + 2 * slowReceiptMs() + health.allowanceMs();
    return Math.min(MIN_TIMEOUT_MS + dialMs + slownessMs, MAX_TIMEOUT_MS);
  }

  private static boolean restsOnSilence(Petition petition) {
    return petition instanceof Presence
        || petition instanceof Attendance
        || (petition instanceof Accusation accusation && accusation.evidence() != Evidence.REFUSED);
  }

  /** Null if every voter has failed this peer lately. */
  private @Nullable Member destination() {
    List<Member> voters = self.view().voters();
    Stream<Member> open = voters.stream().filter(voter -> isSelf(voter) || !shunned(voter));
    if (self.seated()) {
      return open.findFirst().orElse(null);
    }
    if (self.workerOnly()) {
      return open.filter(voter -> checkIns.answeredBy(voter.id()))
          .min(Comparator.comparingLong(this::lot))
          .orElse(null);
    }
    // The proposers come last, as they must stay free to decide.
    List<Member> proposers = voters.stream().limit(Proposer.WARM_PROPOSERS).toList();
    return open.min(
            Comparator.<Member, Boolean>comparing(proposers::contains).thenComparingLong(this::lot))
        .orElse(null);
  }

  private boolean shunned(Member voter) {
    return silentDisks.has(voter.disk()) || unableDisks.has(voter.disk());
  }

  /** Each peer has its own order, so those who leave a lost voter spread over all the rest. */
  private long lot(Member voter) {
    return new SplittableRandom(self.id().bits() ^ voter.disk()).nextLong();
  }

  private boolean isSelf(@Nullable Member voter) {
    return voter != null && voter.disk() == self.disk().id();
  }
}
