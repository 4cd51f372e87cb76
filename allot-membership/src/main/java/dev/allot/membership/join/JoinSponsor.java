package dev.allot.membership.join;

import com.google.common.collect.Iterables;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Beckon;
import dev.allot.membership.message.MembershipMessage.Dismissed;
import dev.allot.membership.message.MembershipMessage.Invitation;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.MembershipMessage.Referral;
import dev.allot.membership.message.MembershipMessage.Sighting;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers knocks. A member sponsors a few joiners at a time and sends the rest on to other members,
 * so a crowd that names the same seeds is served by a pool that grows as it is let in.
 */
public final class JoinSponsor {
  private static final int MAX_GUESTS = 8;

  /** Workers do not sponsor in their turn, so a few stable peers must let a whole fleet in. */
  private static final int MAX_WORKER_GUESTS = 128;

  private static final long GUEST_LIFE_MS = 2000;
  private static final long MIN_WAIT_MS = 200;
  private static final long MAX_WAIT_MS = 10_000;

  /**
   * A refounded folder remembers the addresses of its original, and has yet to try its own seeds.
   */
  private static final long OTHER_POOL_WAIT_MS = 1000;

  /** Those turned away are spread out to come back at this interval. */
  private static final long RETURN_SPACING_MS = 3;

  private static final int CROWD_MOVES_ONE_IN = 8;

  private static final int SENT_ON_PER_MEMBER = 3;
  private static final long RATION_PERIOD_MS = 10_000;

  private final Self self;
  private final Joiner joiner;
  private final Consumer<Petition> submit;
  private final Supplier<Optional<String>> stuckBecause;
  private final BooleanSupplier inTouch;
  private final Expiring<PeerId, Member> guests;
  private final Expiring<PeerId, Member> workerGuests;
  private long nextReturnAtMs;
  private long rationEndsAtMs;
  private int sentOn;

  public JoinSponsor(
      Self self,
      Joiner joiner,
      Consumer<Petition> submit,
      Supplier<Optional<String>> stuckBecause,
      BooleanSupplier inTouch) {
    this.self = self;
    this.joiner = joiner;
    this.submit = submit;
    this.stuckBecause = stuckBecause;
    this.inTouch = inTouch;
    guests = new Expiring<>(self, MAX_GUESTS);
    workerGuests = new Expiring<>(self, MAX_WORKER_GUESTS);
  }

  public void receive(Knock knock) {
    Member peer = knock.peer();
    if (refusesForItsPool(knock.pool(), peer.address(), peer.id())) {
      return;
    }
    if (knock.ancestry().partsFrom(self.ancestry())) {
      String reason =
          "A restore or `allot recover` took in only one of its data folder and that of %s. Empty each folder that was left out of the restore or the recovery."
              .formatted(self.address());
      boolean leftOut = inTouch.getAsBoolean() && !knock.ancestry().isRestoreOf(self.ancestry());
      reply(peer, new Referral(null, MAX_WAIT_MS, List.of(), reason, leftOut));
      return;
    }
    if (self.hasView() && !peer.release().speaks(ViewDraft.levelAfter(self.view()))) {
      int level = ViewDraft.levelAfter(self.view());
      // A level never falls, but this peer may not have heard yet that it has risen.
      boolean forGood = level > peer.release().highestLevel();
      long waitMs = forGood ? MAX_WAIT_MS : OTHER_POOL_WAIT_MS;
      reply(peer, new Referral(null, waitMs, List.of(), peer.release().whyNotAt(level), forGood));
      return;
    }
    // A disk may have a seat although it stopped before it heard of any view.
    boolean mayVote =
        knock.epoch() != 0 || (self.hasView() && self.view().voterOn(peer.disk()) != null);
    boolean behind = mayVote && knock.epoch() < self.epoch();
    if (self.hasView() && (self.view().member(peer.id()) != null || (behind && !self.admitted()))) {
      reply(peer, new NewerView(self.epoch(), self.address()));
    }
    // A member too: if most voters have moved, it needs their votes to suspect their old selves.
    if (mayVote) {
      joiner.sighted(new Sighting(peer, 0));
    }
    if (self.admitted() && self.workerOnly()) {
      Address voter = self.anyOf(self.view().voters()).address();
      reply(
          peer,
          new Referral(
              voter, MIN_WAIT_MS, List.of(), "The peer at " + self.address() + " is worker-only."));
      return;
    }
    if (self.admitted()) {
      sponsor(knock);
      return;
    }
    String reason =
        self.pool() == 0
            ? "No pool is known at " + self.address() + ". If there is none yet, run `allot init`."
            : stuckBecause.get().orElseGet(this::notAMember);
    List<Sighting> restarted = knock.epoch() == 0 ? List.of() : joiner.sightings();
    long waitMs = waitMs();
    // A crowd that went round the seeds would cost each of them a new link for every peer in it.
    boolean stay = waitMs > MIN_WAIT_MS && self.random().nextInt(CROWD_MOVES_ONE_IN) > 0;
    reply(peer, new Referral(stay ? self.address() : null, waitMs, restarted, reason));
  }

  /** Tells a caller if it is of another pool, and answers whether it is. */
  public boolean refusesForItsPool(long pool, Address address, PeerId caller) {
    if (pool == 0 || self.pool() == 0 || pool == self.pool()) {
      return false;
    }
    String reason =
        "Its data folder belongs to another pool than the one at " + self.address() + ".";
    self.send(address, caller, new Referral(null, OTHER_POOL_WAIT_MS, List.of(), reason));
    return true;
  }

  /** A pool that shrank as its peers stopped, and then lost the last, has nobody else to say so. */
  private String notAMember() {
    String reason = "The peer at " + self.address() + " is not a member either.";
    if (!self.hasView() || self.seated()) {
      return reason;
    }
    return "%s It left the pool to the peers at %s. Start them on their data folders. If all members are lost, run `allot recover`."
        .formatted(reason, self.view().voters().stream().map(Member::address).toList());
  }

  private void sponsor(Knock knock) {
    Member peer = knock.peer();
    AgreedView view = self.view();
    Application application = knock.application();
    if (view.member(peer.id()) != null) {
      return;
    }
    if (application != null && view.mayHaveRemoved(peer.id(), application.sinceEpoch())) {
      reply(peer, new Dismissed(self.address(), false));
      return;
    }

    if (peer.workerOnly() && new LeaveRules(view).needsDiskOf(peer)) {
      String reason =
          "The pool needs its data folder, which a worker-only peer would not serve. Start it without --worker-only, and drain it first.";
      reply(peer, new Referral(null, OTHER_POOL_WAIT_MS, List.of(), reason));
      return;
    }
    if (!guestsLike(peer).put(peer.id(), peer, GUEST_LIFE_MS)) {
      reply(peer, new Referral(nextDoor(), waitMs(), List.of(), "Many peers are joining at once."));
      return;
    }
    if (application != null) {
      submit.accept(application);
    }

    // A peer that was removed may sit behind a partial cut, and would only be removed again.
    boolean wasRemoved =
        !peer.workerOnly() && !peer.newDisk() && view.roster().onDisk(peer.disk()) == null;
    List<Member> witnesses = wasRemoved ? view.roster().neighbours(peer.id()) : List.of();
    List<Sighting> restarted = view.voterOn(peer.disk()) == null ? List.of() : joiner.sightings();
    String delay = stuckBecause.get().orElseGet(() -> awaited(peer));
    reply(
        peer,
        new Invitation(
            view.epoch(),
            view.roster().incumbents(peer),
            restarted,
            witnesses,
            self.address(),
            delay));
  }

  private Expiring<PeerId, Member> guestsLike(Member peer) {
    return peer.workerOnly() ? workerGuests : guests;
  }

  private String awaited(Member applicant) {
    return self.view().roster().livesOf(applicant).stream()
        .findFirst()
        .map(
            member ->
                member.name()
                    + " is still a member with its disk or node id. If that does not answer, the pool gives it up within seconds.")
        .orElse("");
  }

  /**
   * Where a joiner should try next. A few cold members would drown in a crowd's handshakes, so
   * those sent on are rationed by the pool's size, and the rest come back here, where they have a
   * link.
   */
  private Address nextDoor() {
    if (self.nowMs() >= rationEndsAtMs) {
      rationEndsAtMs = self.nowMs() + RATION_PERIOD_MS;
      sentOn = 0;
    }
    List<Member> members = self.view().roster().stable();
    if (members.size() < MAX_GUESTS || sentOn >= SENT_ON_PER_MEMBER * members.size()) {
      return self.address();
    }
    sentOn++;
    return self.anyOf(members).address();
  }

  private long waitMs() {
    long now = self.nowMs();
    nextReturnAtMs = Math.clamp(nextReturnAtMs + RETURN_SPACING_MS, now, now + MAX_WAIT_MS);
    return Math.max(MIN_WAIT_MS, nextReturnAtMs - now);
  }

  private void reply(Member peer, MembershipMessage message) {
    self.send(peer.address(), peer.id(), message);
  }

  public void viewChanged() {
    for (Member guest : Iterables.concat(guests.values(), workerGuests.values())) {
      if (self.view().member(guest.id()) != null) {
        guestsLike(guest).remove(guest.id());
        reply(guest, new NewerView(self.epoch(), self.address()));
      }
    }
  }

  /** A seed that comes back with an empty disk may know no address but its own. */
  public void beckonMissingSeeds() {
    for (Address seed : self.seeds()) {
      if (self.view().roster().at(seed).isEmpty()) {
        self.send(seed, new Beckon(self.address()));
      }
    }
  }
}
