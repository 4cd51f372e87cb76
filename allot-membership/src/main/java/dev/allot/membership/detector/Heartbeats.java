package dev.allot.membership.detector;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Beat;
import dev.allot.membership.message.MembershipMessage.Delays;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Evidence;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Beats to a stable peer's neighbours, and to stable members that it needs.
 *
 * <p>Each tick beats to two links, so each link carries only one beat a second, yet two of a peer's
 * observers always expect one within a tick. That makes detection quick and the cost low. A member
 * that this peer needs is asked at every tick, and so can be given less time.
 */
public final class Heartbeats {
  public static final long TICK_MS = 250;

  private static final int BEATS_PER_TICK = 2;
  private static final long PING_AFTER_MS = 400;

  /** Links open slowly when thousands open at once. Meanwhile older ones watch the member. */
  static final long NEW_LINK_GRACE_MS = 6000;

  static final long WARM_UP_MS = 3000;

  private static final long URGENT_GRACE_MS = 500;
  private static final long ASK_NEEDED_FOR_MS = 1000;
  private static final int MAX_STRANGERS = 256;
  private static final int MAX_NEWCOMERS = 4096;
  private static final long STEADY_WITHIN_MS = 1500;

  private static final int FIRST_OBSERVERS = 2;

  private final Self self;
  private final LocalHealth health;
  private final VoterLiveness liveness;
  private final Witnesses witnesses;
  private final Accuser accuser;
  private final Sluggishness sluggishness;
  private final DelayMeter meter;

  /** Members that are watched for a while although they are no neighbours. */
  private final Expiring<PeerId, WatchedLink> strangers;

  /** Members that were admitted a moment ago, with the end of their warm-up. */
  private final Expiring<PeerId, Long> newcomers;

  private Map<PeerId, WatchedLink> neighbours = new LinkedHashMap<>();
  private long ticks;
  private long warmAtMs;

  public Heartbeats(
      Self self,
      LocalHealth health,
      VoterLiveness liveness,
      Witnesses witnesses,
      Sluggishness sluggishness,
      DelayMeter meter,
      Consumer<Petition> submit) {
    this.sluggishness = sluggishness;
    this.meter = meter;
    this.self = self;
    this.health = health;
    this.liveness = liveness;
    this.witnesses = witnesses;
    accuser = new Accuser(self, health, submit);
    newcomers = new Expiring<>(self, MAX_NEWCOMERS);
    strangers = new Expiring<>(self, MAX_STRANGERS);
  }

  public List<Member> neighbours() {
    return neighbours.values().stream().map(WatchedLink::member).toList();
  }

  /** A new member's first work loads classes and opens its store, before any strain has shown. */
  public void admitted() {
    warmAtMs = self.nowMs() + WARM_UP_MS;
    sluggishness.admitted();
  }

  public void noteArrivals(AgreedView before, List<Decree> steps) {
    for (Decree step : steps) {
      for (Member member : step.members()) {
        if (member.workerOnly()) {
          continue;
        }
        if (before.member(member.id()) == null) {
          newcomers.put(member.id(), self.nowMs() + WARM_UP_MS, WARM_UP_MS);
        } else if (!before.trusts(member.id()) && member.state() != State.SUSPECT) {
          health.suspectRestored();
        }
      }
    }
  }

  public void membersChanged() {
    if (self.workerOnly()) {
      return;
    }
    Map<PeerId, WatchedLink> before = neighbours;
    neighbours = new LinkedHashMap<>();
    for (Member member : self.view().roster().neighbours(self.id())) {
      WatchedLink link = before.get(member.id());
      if (link == null) {
        link = new WatchedLink(member, self.nowMs() + NEW_LINK_GRACE_MS);
        beat(link, true);
      }
      if (!link.everConfirmed() && witnesses.allLost(member.id())) {
        link.expectBy(self.nowMs() + URGENT_GRACE_MS);
      }
      neighbours.put(member.id(), link);
    }
  }

  public void tick() {
    ticks++;
    int index = 0;
    for (WatchedLink link : neighbours.values()) {
      boolean itsTurn = (ticks + index++ / BEATS_PER_TICK) % periodTicks() == 0;
      if (pressing(link)) {
        ask(link);
      } else if (itsTurn) {
        // Nobody watches a suspect, so it must ask for its answers.
        beat(link, self.is(State.SUSPECT) || accuser.beatOverdueMs(link) > PING_AFTER_MS);
      } else if (accuser.beatOverdueMs(link) > PING_AFTER_MS && ticks % 2 == 0) {
        beat(link, true);
      }
      accuser.inspectNeighbour(link);
    }
    for (WatchedLink link : strangers.values()) {
      PeerId id = link.member().id();
      if (trusted(id) == null || neighbours.containsKey(id)) {
        strangers.remove(id);
      } else if (pressing(link) || link.refused()) {
        ask(link);
        accuser.inspectStranger(link);
      }
    }
  }

  /** Those of the neighbours in this peer's zone. */
  long[] reportedRoundTripsMs() {
    return neighbours.values().stream()
        .filter(this::inOwnZone)
        .mapToLong(WatchedLink::reportedRoundTripMs)
        .toArray();
  }

  Stream<Delays> reportedDelays() {
    return neighbours.values().stream().map(WatchedLink::reportedDelays).filter(Objects::nonNull);
  }

  private boolean inOwnZone(WatchedLink link) {
    return link.member().zone().equals(self.zone());
  }

  private boolean pressing(WatchedLink link) {
    return link.neededSince(
        self.nowMs() - (link.owesAnswer() ? Accuser.NEED_LIFE_MS : ASK_NEEDED_FOR_MS));
  }

  private void ask(WatchedLink link) {
    link.askedAt(self.nowMs());
    beat(link, true);
  }

  private long periodTicks() {
    return Math.max(1, Math.ceilDiv(neighbours.size(), BEATS_PER_TICK));
  }

  private void beat(WatchedLink link, boolean wantAnswer) {
    Beat beat = newBeat(link.echoMs(), link.heldMs(self.nowMs()), wantAnswer);
    self.send(link.member().address(), link.member().id(), beat);
  }

  private Beat newBeat(long echoMs, long heldMs, boolean wantAnswer) {
    long nextInMs =
        Math.max(periodTicks() * TICK_MS + health.allowanceMs(), warmAtMs - self.nowMs());
    Address replyTo = wantAnswer ? self.address() : null;
    return new Beat(
        self.epoch(),
        self.nowMs(),
        nextInMs,
        echoMs,
        heldMs,
        liveness.ages(),
        sluggishness.ownMs(),
        replyTo,
        self.admitted() ? meter.delays() : null);
  }

  public void receive(PeerId from, Beat beat) {
    WatchedLink link = linkTo(from);
    if (link != null) {
      if (beat.heldMs() == 0 && link.everConfirmed() && trusted(from) != null) {
        long askedAtMs = Math.max(beat.echoMs(), health.awakeSinceMs());
        health.answerTookMs(self.nowMs() - askedAtMs, self.nowMs());
      }
      if (beat.heldMs() >= 0 && neighbours.containsKey(from) && inOwnZone(link)) {
        sluggishness.add(self.nowMs() - beat.echoMs() - beat.heldMs());
      }
      link.receive(beat, self.nowMs());
    }
    if (beat.heldMs() >= 0 && beat.epoch() == self.epoch()) {
      // Dated by this peer's own clock, so a beat that waited out a pause is not taken for news.
      liveness.merge(
          beat.voterAges(), beat.echoMs() + Math.min(beat.heldMs(), WatchedLink.PERIOD_MS));
    }
    if (beat.replyTo() != null) {
      self.send(beat.replyTo(), from, newBeat(beat.sentAtMs(), 0, false));
    }
  }

  public void refused(Address address) {
    self.view().roster().at(address).forEach(this::refusedBy);
  }

  private void refusedBy(Member member) {
    WatchedLink link = watch(member.id());
    if (link == null || link.refused()) {
      return;
    }
    link.refusedAt(self.nowMs());
    List<Member> observers = self.view().roster().neighbours(link.member().id());
    if (self.seated()
        || observers.stream().limit(FIRST_OBSERVERS).anyMatch(m -> m.id().equals(self.id()))) {
      accuser.accuse(link, Evidence.REFUSED);
    }
  }

  /** Watches a member closely, as this peer cannot work without it just now. */
  public void need(PeerId id) {
    WatchedLink link = watch(id);
    if (link != null) {
      link.neededAt(self.nowMs());
      if (!link.everConfirmed()) {
        link.expectBy(firstAnswerDueAtMs(id));
      }
    }
  }

  private @Nullable WatchedLink watch(PeerId id) {
    Member member = trusted(id);
    WatchedLink link = linkTo(id);
    if (member == null || neighbours.containsKey(id)) {
      return link;
    }
    link = link == null ? new WatchedLink(member, firstAnswerDueAtMs(id)) : link;
    strangers.put(id, link, Accuser.NEED_LIFE_MS + health.patienceMs());
    return link;
  }

  /** A newcomer may be too busy with its first links and duties even to ask for time. */
  private long firstAnswerDueAtMs(PeerId id) {
    return Math.max(self.nowMs() + URGENT_GRACE_MS, requireNonNullElse(newcomers.get(id), 0L));
  }

  private @Nullable Member trusted(PeerId id) {
    Member member = self.admitted() && !id.equals(self.id()) ? self.view().member(id) : null;
    return member == null
            || member.state() == State.SUSPECT
            || member.workerOnly()
            || self.workerOnly()
        ? null
        : member;
  }

  private @Nullable WatchedLink linkTo(PeerId id) {
    WatchedLink neighbour = neighbours.get(id);
    return neighbour == null ? strangers.get(id) : neighbour;
  }

  public boolean steady() {
    return enough(answering(), neighbours.size());
  }

  public boolean heardByMost() {
    return 2 * answering() > neighbours.size();
  }

  private long answering() {
    long sinceMs = self.nowMs() - STEADY_WITHIN_MS - health.patienceMs();
    return neighbours.values().stream().filter(link -> link.confirmedSince(sinceMs)).count();
  }

  /** Whether a peer that reaches this many of its neighbours would stay clear of two accusers. */
  public static boolean enough(long answering, int neighbours) {
    return answering >= Math.max(Math.min(1, neighbours), neighbours - 1);
  }
}
