package dev.allot.membership;

import static dev.allot.membership.detector.VoterLiveness.ADRIFT_MS;

import com.google.common.collect.Maps;
import dev.allot.env.PeerId;
import dev.allot.membership.consensus.PetitionForwarder;
import dev.allot.membership.detector.CheckIns;
import dev.allot.membership.detector.Heartbeats;
import dev.allot.membership.detector.LocalHealth;
import dev.allot.membership.detector.VoterLiveness;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition.Plea;
import dev.allot.membership.message.Petition.Resignation;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.membership.spread.ViewFeed;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This member's own place in the pool: whether it is in touch, and what it asks for itself. */
public final class OwnStanding {
  /** The worker needs up to a second more to hold every task, and has promised that in 10 s. */
  private static final long OUT_OF_TOUCH_MS = 9000;

  private static final long FIRST_HOLD_MS = 250;
  private static final long MAX_HOLD_MS = 3000;
  private static final long FORGIVE_AFTER_MS = 60_000;
  private static final long ASK_EVERY_MS = 500;

  /** Each search may open a link, which a starved pool can ill afford, and its seeds least. */
  private static final long SEARCH_EVERY_MS = 2500;

  private static final int SEED_ONE_IN = 16;

  /** Workers are many, and their watchers tell them of a removal unless all those have moved. */
  private static final long WORKER_SEARCH_EVERY_MS = 5000;

  private final Self self;
  private final LocalHealth health;
  private final Heartbeats heartbeats;
  private final CheckIns checkIns;
  private final VoterLiveness liveness;
  private final PetitionForwarder forwarder;
  private final ViewFeed feed;
  private boolean draining;
  private boolean stopping;
  private boolean leaving;
  private boolean steppingDown;
  private boolean suspect;
  private long inTouchAtMs;
  private long unsteadyAtMs;
  private long suspectedAtMs = -FORGIVE_AFTER_MS;
  private long nextAskAtMs;
  private long nextSearchAtMs;

  /** What another pool has answered to a search, since this peer last heard its own. */
  private @Nullable String refusal;

  /** How long its links must hold before it asks to be restored. It grows if the peer flaps. */
  private long holdMs;

  OwnStanding(
      Self self,
      LocalHealth health,
      Heartbeats heartbeats,
      CheckIns checkIns,
      VoterLiveness liveness,
      PetitionForwarder forwarder,
      ViewFeed feed) {
    this.self = self;
    this.health = health;
    this.heartbeats = heartbeats;
    this.checkIns = checkIns;
    this.liveness = liveness;
    this.forwarder = forwarder;
    this.feed = feed;
  }

  void drain() {
    draining = true;
    askNow();
  }

  /** Nothing needs a worker's disk, so any removal ends its drain. */
  boolean drainEndsWithRemoval() {
    return self.workerOnly() && draining && !stopping;
  }

  void stop() {
    stopping = true;
    drain();
  }

  void leave() {
    if (!leaving) {
      leaving = true;
      askNow();
    }
  }

  void stepDownIfUnwritable() {
    steppingDown =
        !draining
            && self.disk().unwritable()
            && self.seated()
            && new LeaveRules(self.view()).holdings(self.member()).findAny().isEmpty();
  }

  boolean steppingDown() {
    return steppingDown && self.disk().unwritable();
  }

  private void askNow() {
    if (self.admitted()) {
      ask();
    }
  }

  public void viewChanged() {
    long now = self.nowMs();
    if (self.is(State.SUSPECT) && !suspect) {
      boolean again = now - suspectedAtMs < FORGIVE_AFTER_MS;
      holdMs = again ? Math.min(3 * holdMs, MAX_HOLD_MS) : FIRST_HOLD_MS;
      suspectedAtMs = now;
      unsteadyAtMs = now;
      self.log(
          "the pool suspects this peer since epoch "
              + self.epoch()
              + (self.disk().hung() ? ", as its disk hangs" : "")
              + (steppingDown() ? ", as its disk cannot be written" : ""));
    }
    suspect = self.is(State.SUSPECT);
    noteTouch();
    resignIfFree();
  }

  private void resignIfFree() {
    if (leaving) {
      resign();
    }
  }

  void resign() {
    if (new LeaveRules(self.view()).mayGo(self.member())) {
      forwarder.submit(new Resignation(self.id()));
    }
  }

  /** A suspect is on its way to removal however well it hears, so for it the time stands still. */
  private void noteTouch() {
    if (!suspect) {
      inTouchAtMs = liveness.majorityAtMs();
    }
  }

  void refused(String reason) {
    refusal = reason;
  }

  void tick() {
    refusal = adrift() ? refusal : null;
    noteTouch();
    if (suspect && !(self.workerOnly() ? checkIns.steady() : heartbeats.steady())) {
      unsteadyAtMs = self.nowMs();
    }
    if (self.nowMs() >= nextAskAtMs) {
      ask();
    }
  }

  private void ask() {
    long now = self.nowMs();
    nextAskAtMs = now + ASK_EVERY_MS;
    resignIfFree();
    State wanted = draining ? State.DRAINING : State.UP;
    if (self.disk().hung() || steppingDown()) {
      forwarder.submit(
          new Plea(self.id(), self.epoch(), State.SUSPECT, stopping, false, false, false));
    } else if (suspect
        || (draining && !self.is(wanted))
        || (stopping && !self.member().stopping())) {
      boolean steady = now - unsteadyAtMs >= holdMs;
      forwarder.submit(
          new Plea(
              self.id(),
              self.epoch(),
              wanted,
              stopping,
              steady,
              heartbeats.heardByMost(),
              health.starved(now)));
    }
    if (adrift() && now >= nextSearchAtMs) {
      nextSearchAtMs = now + (self.workerOnly() ? WORKER_SEARCH_EVERY_MS : SEARCH_EVERY_MS);
      // Its neighbours may all be gone, and with them the news that it was removed.
      boolean askSeed =
          !self.seeds().isEmpty()
              && self.random().nextInt(self.workerOnly() ? 2 : SEED_ONE_IN) == 0;
      feed.fetchFrom(
          askSeed ? self.anyOf(self.seeds()) : self.anyOf(self.view().voters()).address());
    }
  }

  /** True if it has not heard a majority lately. */
  boolean adrift() {
    return self.nowMs() - liveness.majorityAtMs() > ADRIFT_MS;
  }

  Membership.@Nullable Outlook outlookIfCutOff() {
    if (!adrift()) {
      return null;
    }
    Map<PeerId, Long> silences = liveness.silencesMs();
    silences.put(self.id(), 0L);
    return new Membership.Outlook(
        silences.keySet(), Maps.filterValues(silences, silentMs -> silentMs > ADRIFT_MS));
  }

  boolean inTouch() {
    return inTouchForMs() > 0;
  }

  long inTouchForMs() {
    return self.admitted() ? inTouchAtMs + OUT_OF_TOUCH_MS - self.nowMs() : 0;
  }

  List<String> waitingFor() {
    List<String> reasons = new ArrayList<>();
    if (adrift() && refusal != null) {
      reasons.add(
          "This peer is turned away. %s If that pool has taken the place of its own, by a restore or `allot folder refound`, restart this peer on an empty folder."
              .formatted(refusal));
    }
    if (adrift()) {
      reasons.add(
          ("This peer has been cut off from most of the pool for %d s. Start the peers that are down,"
                  + " or check the network between them; `allot peers` lists them. If"
                  + " their disks are gone for good, start peers on empty folders, and see `allot recover`.")
              .formatted((self.nowMs() - liveness.majorityAtMs()) / 1000));
    }
    if (suspect && !self.disk().hung() && !steppingDown()) {
      reasons.add(
          "Other peers lost touch with this one, so it gets no work until its links are steady. If this lasts, check its network and its load.");
    }
    for (Member other : self.view().roster().at(self.address())) {
      if (!other.id().equals(self.id()) && self.view().trusts(other.id())) {
        reasons.add(
            "The peer on the host %s gives the address %s too, so only one of the two can be dialled. If both run, correct the other's --advertise or this one's."
                .formatted(other.host(), self.address()));
      }
    }
    LeaveRules rules = new LeaveRules(self.view());
    reasons.addAll(rules.waitingFor());
    if (leaving) {
      long shards = rules.holdings(self.member()).count();
      reasons.add(
          shards > 0
              ? "This peer has asked to leave, and %d shards still need its disk.".formatted(shards)
              : "This peer has asked to leave, and can once most of the other peers run. If this lasts, start them, or add a peer.");
    }
    return reasons;
  }
}
