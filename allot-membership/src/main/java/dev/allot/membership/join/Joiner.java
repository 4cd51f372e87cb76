package dev.allot.membership.join;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.detector.Heartbeats;
import dev.allot.membership.detector.LocalHealth;
import dev.allot.membership.detector.Sluggishness;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Beat;
import dev.allot.membership.message.MembershipMessage.Beckon;
import dev.allot.membership.message.MembershipMessage.Invitation;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.Referral;
import dev.allot.membership.message.MembershipMessage.Sighting;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.rules.Quorums;
import dev.allot.view.Member;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets this incarnation admitted. It knocks at one contact at a time until a member sponsors it. If
 * none does and its disk holds a seat, the whole pool may have restarted, so it petitions the other
 * seats' disks itself.
 */
public final class Joiner {
  private static final long KNOCK_EVERY_MS = 500;
  private static final long MIN_WAIT_MS = 20;
  private static final long MAX_REFUSED_WAIT_MS = 500;
  private static final long MAX_WAIT_MS = 4000;

  /** A sponsor that gets nowhere in this time may be cut off itself. */
  private static final long SPONSOR_PATIENCE_MS = 5000;

  private static final long RECOVER_AFTER_MS = 500;
  private static final long SIGHTING_LIFE_MS = 30_000;

  private static final long EXPLAIN_AFTER_MS = 10_000;

  private static final int CONTACTS = 8;

  private final Self self;
  private final LocalHealth health;
  private final Alarm nextKnock;
  private final Expiring<Long, Seen> restarted;
  private final Expiring<PeerId, PeerId> answerers;
  private final Incumbents incumbents;
  private final Set<PeerId> witnessesHeard = new HashSet<>();
  private final long startedAtMs;
  private @Nullable Invitation invitation;
  private @Nullable Address contact;
  private @Nullable Address beckoner;
  private long contactUntilMs;
  private @Nullable Boolean rejoins;
  private boolean knocking;
  private boolean answered;
  private int failures;
  private int turn;

  /** Negative until it first applies. */
  private long sinceEpoch = -1;

  private String lastReason = "";
  private @Nullable String turnedAwayBecause;

  private record Seen(Member voter, long atMs) {}

  public Joiner(Self self, LocalHealth health) {
    this.self = self;
    this.health = health;
    nextKnock = new Alarm(self, this::knock);
    incumbents = new Incumbents(self, this::applyIfInvited);
    restarted = new Expiring<>(self, 2 * Quorums.MAX);
    answerers = new Expiring<>(self, 2 * CONTACTS);
    startedAtMs = self.nowMs();
  }

  public void start(@Nullable Address member, boolean wasMember) {
    rejoins = wasMember ? true : null;
    if (member != null) {
      contact = member;
      contactUntilMs = self.nowMs() + MIN_WAIT_MS;
    }
    turn = self.random().nextInt(1 << 16);
    answered = true;
    viewChanged();
    // The disk's id must be durable before any view names it.
    self.disk().whenDurable(this::knock);
    self.afterMs(EXPLAIN_AFTER_MS, this::explainWait);
  }

  public void viewChanged() {
    if (self.hasView() && !self.admitted()) {
      incumbents.learnOf(self.view().roster().incumbents(self.description()));
    }
  }

  /** Returns whether it is for this part. */
  public boolean receive(Present present) {
    return incumbents.receive(present);
  }

  private boolean mayApply() {
    return invitation != null && vouchedFor(invitation) && incumbents.clear();
  }

  private void applyIfInvited() {
    if (mayApply()) {
      nextKnock.setWithinMs(0);
    }
  }

  private void explainWait() {
    if (!self.admitted()) {
      self.log(waitingFor());
    }
  }

  /**
   * Each kind of contact takes its turn. What the disk remembers may all be stale, and silent, and
   * among many moved voters the seeds would seldom hear where this one is.
   */
  private @Nullable Address nextContact() {
    Set<Address> told = new LinkedHashSet<>(self.seeds());
    if (beckoner != null) {
      told.add(beckoner);
    }
    Set<Address> remembered = new LinkedHashSet<>(self.disk().contacts());
    if (self.hasView()) {
      remembered.add(self.anyOf(self.view().voters()).address());
    }
    // With no pool id, it cannot tell its own pool's voters from others that knock here.
    List<Member> sighted = self.pool() == 0 ? List.of() : restartedVoters();
    List<List<Address>> kinds =
        Stream.of(told, sighted.stream().map(Member::address).toList(), remembered)
            .map(kind -> kind.stream().filter(other -> !other.equals(self.address())).toList())
            .filter(kind -> !kind.isEmpty())
            .toList();
    if (kinds.isEmpty()) {
      return null;
    }
    List<Address> kind = kinds.get(turn % kinds.size());
    return kind.get(turn++ / kinds.size() % kind.size());
  }

  private void knock() {
    knocking = true;
    if (self.admitted()) {
      return;
    }
    if (self.disk().hung() || incumbents.objection().isPresent()) {
      nextKnock.setInMs(KNOCK_EVERY_MS);
      return;
    }
    failures += answered ? 0 : 1;
    if (contact == null || self.nowMs() > contactUntilMs) {
      contact = nextContact();
      contactUntilMs = 0;
    }
    answered = contact == null;
    if (contact != null) {
      Application application = mayApply() ? application() : null;
      self.send(
          contact,
          new Knock(self.description(), self.pool(), self.ancestry(), self.epoch(), application));
    }
    nextKnock.setInMs(jittered(Math.min(KNOCK_EVERY_MS * (1 + failures), MAX_WAIT_MS)));
  }

  private long jittered(long waitMs) {
    return waitMs + self.random().nextLong(waitMs / 4 + 1);
  }

  private void stayWith(Address next) {
    if (!next.equals(contact) || contactUntilMs == 0) {
      contact = next;
      contactUntilMs = self.nowMs() + SPONSOR_PATIENCE_MS;
    }
  }

  public void receive(PeerId from, Invitation offer) {
    answerers.put(from, from, SIGHTING_LIFE_MS);
    boolean couldApply = mayApply();
    incumbents.learnOf(offer.incumbents());
    offer.restarted().forEach(this::sighted);
    answered = true;
    failures = 0;
    invitation = offer;
    stayWith(offer.sponsor());
    if (vouchedFor(offer)) {
      lastReason =
          ("It has applied through " + offer.sponsor() + ". " + offer.stuckBecause()).strip();
      nextKnock.setWithinMs(!couldApply && mayApply() ? 0 : KNOCK_EVERY_MS);
      return;
    }
    List<Member> unheard =
        offer.witnesses().stream().filter(w -> !witnessesHeard.contains(w.id())).toList();
    lastReason = "It cannot reach " + unheard.stream().map(Member::address).toList() + ".";
    Beat ping =
        new Beat(
            0, self.nowMs(), 0, 0, -1, new byte[0], Sluggishness.UNKNOWN, self.address(), null);
    unheard.forEach(witness -> self.send(witness.address(), witness.id(), ping));
  }

  /** Whether one of its knocks has lately led to that peer. */
  public boolean wasAnsweredBy(PeerId peer) {
    return answerers.has(peer);
  }

  public void heardFrom(PeerId member) {
    if (invitation != null && !vouchedFor(invitation) && witnessesHeard.add(member)) {
      applyIfInvited();
    }
  }

  private boolean vouchedFor(Invitation offer) {
    long heard = offer.witnesses().stream().filter(w -> witnessesHeard.contains(w.id())).count();
    return Heartbeats.enough(heard, offer.witnesses().size());
  }

  public void receive(PeerId from, Referral referral) {
    answerers.put(from, from, SIGHTING_LIFE_MS);
    answered = true;
    failures = 0;
    lastReason = referral.reason();
    if (referral.turnedAway()) {
      boolean news = turnedAwayBecause == null;
      turnedAwayBecause = lastReason;
      if (news) {
        explainWait();
      }
    }
    referral.restarted().forEach(this::sighted);
    contact = null;
    if (referral.next() != null) {
      // Should that one not answer, the next knock goes elsewhere.
      contact = referral.next();
      contactUntilMs = self.nowMs() + 2 * referral.waitMs() + MIN_WAIT_MS;
    }
    nextKnock.setInMs(jittered(referral.waitMs()));
  }

  /** Otherwise enough copies, or folders that a restore left out, would go on as a second pool. */
  public boolean mayVote() {
    return self.admitted() || (turnedAwayBecause == null && incumbents.clear());
  }

  /** If so it must not answer for its disk, not even in a forced recovery. */
  public boolean hasTwin() {
    return !self.admitted() && incumbents.foundTwin();
  }

  public void receive(Beckon beckon) {
    beckoner = beckon.member();
  }

  public void refused(Address address) {
    incumbents.refused(address);
    if (address.equals(contact)) {
      contact = null;
      answered = false;
      nextKnock.setWithinMs(Math.min(MIN_WAIT_MS * (1 + failures), MAX_REFUSED_WAIT_MS));
    }
  }

  /**
   * Notes where a voter's disk is now, which may not be where the view has it. A rumour keeps its
   * age, or an address that a disk has left would go round for ever and hide the new one.
   */
  void sighted(Sighting sighting) {
    long disk = sighting.voter().disk();
    Seen seen = new Seen(sighting.voter(), self.nowMs() - sighting.ageMs());
    Seen known = restarted.get(disk);
    if ((!self.hasView() || self.view().voterOn(disk) != null)
        && (known == null || known.atMs() <= seen.atMs())) {
      restarted.put(disk, seen, SIGHTING_LIFE_MS - sighting.ageMs());
    }
  }

  List<Sighting> sightings() {
    return restarted.values().stream()
        .map(seen -> new Sighting(seen.voter(), self.nowMs() - seen.atMs()))
        .toList();
  }

  public List<Member> restartedVoters() {
    return restarted.values().stream().map(Seen::voter).toList();
  }

  /** True if it is time for this disk to use its seat. */
  public boolean recovering() {
    return self.seated()
        && !self.admitted()
        && !self.disk().hung()
        && mayVote()
        && self.nowMs() - startedAtMs >= RECOVER_AFTER_MS;
  }

  /** True if no view can admit this incarnation any more. */
  public boolean hopeless() {
    return sinceEpoch >= 0 && self.view().mayHaveRemoved(self.id(), sinceEpoch);
  }

  public boolean applied() {
    return sinceEpoch >= 0;
  }

  public Application application() {
    if (sinceEpoch < 0) {
      sinceEpoch = Math.max(self.epoch(), invitation == null ? 0 : invitation.epoch());
    }
    return new Application(
        self.description(),
        sinceEpoch,
        incumbents.ended(),
        incumbents.silent(),
        health.starved(self.nowMs()),
        rejoins);
  }

  public String waitingFor() {
    if (!knocking) {
      return "This peer is not a member yet. It asks to join once its disk has taken a write.";
    }
    String why =
        failures > 0 || lastReason.isEmpty()
            ? "No member answers at "
                + self.seeds()
                + ". Start one, or check --join, the firewall, and that the releases can run together. A new pool needs `allot init`."
            : lastReason;
    return "This peer is not a member yet. "
        + incumbents.objection().orElse(requireNonNullElse(turnedAwayBecause, why));
  }

  /** Lets a restart find the pool even if its seeds are gone. Rewritten once half have left. */
  public void rememberContacts() {

    List<Address> voters = self.view().voters().stream().map(Member::address).toList();
    long current = self.disk().contacts().stream().filter(voters::contains).count();
    if (2 * current <= Math.min(CONTACTS, voters.size())) {
      self.disk().setPool(self.pool(), voters.stream().limit(CONTACTS).toList());
    }
  }
}
