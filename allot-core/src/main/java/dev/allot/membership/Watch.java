package dev.allot.membership;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.MembershipMessage.Beat;
import dev.allot.membership.Petition.Accusation;
import dev.allot.membership.Petition.Evidence;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Beats to this peer's neighbours, and accuses those that stop answering.
 *
 * <p>Each tick beats to two links, so each link carries only one beat a second, yet two of a peer's
 * observers always expect one within a tick. That makes detection quick and the cost low.
 */
final class Watch {
  static final long TICK_MS = 250;

  private static final int BEATS_PER_TICK = 2;
  private static final long PING_AFTER_MS = 400;
  private static final long HAIL_AFTER_MS = 750;
  private static final long ACCUSE_AFTER_MS = 1750;

  /** A new neighbour may still be opening the link, or fetching its first view. */
  private static final long NEW_LINK_GRACE_MS = 3000;

  private static final long WARM_UP_MS = 3000;

  private static final long DOUBT_GRACE_MS = 500;
  private static final long DOUBT_LIFE_MS = 10_000;
  private static final int MAX_DOUBTS = 256;
  private static final long STEADY_WITHIN_MS = 1500;

  /** Hundreds may see one refusal, and each report can cost a new link, so most wait this long. */
  private static final long BYSTANDER_WAIT_MS = 300;

  private static final int FIRST_OBSERVERS = 2;

  private record Doubt(Link link, long sinceMs) {}

  private final Self self;
  private final Strain strain;
  private final Pulse pulse;
  private final Consumer<Petition> submit;
  private final Runnable hail;
  private final Expiring<PeerId, Doubt> doubts;
  private Map<PeerId, Link> neighbours = new LinkedHashMap<>();
  private long ticks;
  private long warmAtMs;

  Watch(Self self, Strain strain, Pulse pulse, Consumer<Petition> submit, Runnable hail) {
    this.self = self;
    this.strain = strain;
    this.pulse = pulse;
    this.submit = submit;
    this.hail = hail;
    doubts = new Expiring<>(self, MAX_DOUBTS);
  }

  List<Member> neighbours() {
    return neighbours.values().stream().map(Link::member).toList();
  }

  /** A new member's first work loads classes and opens its store, before any strain has shown. */
  void admitted() {
    warmAtMs = self.nowMs() + WARM_UP_MS;
  }

  void membersChanged() {
    Map<PeerId, Link> before = neighbours;
    neighbours = new LinkedHashMap<>();
    for (Member member : self.view().roster().neighbours(self.id())) {
      Link link = before.get(member.id());
      if (link == null) {
        link = new Link(member, self.nowMs() + NEW_LINK_GRACE_MS);
        beat(link, true);
      }
      neighbours.put(member.id(), link);
    }
  }

  void tick() {
    ticks++;
    int index = 0;
    for (Link link : neighbours.values()) {
      if ((ticks + index++ / BEATS_PER_TICK) % periodTicks() == 0) {
        // Nobody watches a suspect, so it must ask for its answers.
        beat(link, self.is(State.SUSPECT) || overdueMs(link) > PING_AFTER_MS);
      } else if (overdueMs(link) > PING_AFTER_MS && ticks % 2 == 0) {
        beat(link, true);
      }
      inspect(link);
    }
    for (Doubt doubt : doubts.values()) {
      PeerId id = doubt.link().member().id();
      if (doubt.link().confirmedSince(doubt.sinceMs())
          || trusted(id) == null
          || neighbours.containsKey(id)) {
        doubts.remove(id);
      } else {
        beat(doubt.link(), true);
        inspect(doubt.link());
      }
    }
  }

  private long periodTicks() {
    return Math.max(1, Math.ceilDiv(neighbours.size(), BEATS_PER_TICK));
  }

  private long overdueMs(Link link) {
    return self.nowMs() - Math.max(link.dueAtMs(), strain.awakeSinceMs()) - strain.allowanceMs();
  }

  private void inspect(Link link) {
    long overdueMs = overdueMs(link);
    if (link.refused() && self.nowMs() - link.refusedAtMs() >= BYSTANDER_WAIT_MS) {
      accuse(link, Evidence.REFUSED);
    } else if (overdueMs >= ACCUSE_AFTER_MS) {
      accuse(link, link.needed(self.nowMs()) ? Evidence.NEEDED : Evidence.SILENT);
    } else if (overdueMs >= HAIL_AFTER_MS) {
      // The chair may be what has failed. Finding the next one now costs the suspicion no time.
      hail.run();
    }
  }

  private void accuse(Link link, Evidence evidence) {
    if (!self.is(State.SUSPECT)) {
      submit.accept(new Accusation(self.id(), link.member().id(), self.epoch(), evidence));
    }
  }

  private void beat(Link link, boolean wantAnswer) {
    Beat beat = newBeat(link.echoMs(), link.heldMs(self.nowMs()), wantAnswer);
    self.send(link.member().address(), link.member().id(), beat);
  }

  private Beat newBeat(long echoMs, long heldMs, boolean wantAnswer) {
    long nextInMs =
        Math.max(periodTicks() * TICK_MS + strain.allowanceMs(), warmAtMs - self.nowMs());
    Address replyTo = wantAnswer ? self.address() : null;
    return new Beat(self.epoch(), self.nowMs(), nextInMs, echoMs, heldMs, pulse.ages(), replyTo);
  }

  void receive(PeerId from, Beat beat) {
    Link link = linkTo(from);
    if (link != null) {
      link.receive(beat, self.nowMs());
    }
    if (beat.heldMs() >= 0 && beat.epoch() == self.epoch()) {
      // Dated by this peer's own clock, so a beat that waited out a pause is not taken for news.
      pulse.merge(beat.voterAges(), beat.echoMs() + Math.min(beat.heldMs(), Link.PERIOD_MS));
    }
    if (beat.replyTo() != null) {
      self.send(beat.replyTo(), from, newBeat(beat.sentAtMs(), 0, false));
    }
  }

  void refused(Address address) {
    Member member = self.view().roster().at(address);
    Link link = member == null ? null : watch(member.id());
    if (link == null || link.refused()) {
      return;
    }
    link.refusedAt(self.nowMs());
    List<Member> observers = self.view().roster().neighbours(link.member().id());
    if (self.seated()
        || observers.stream().limit(FIRST_OBSERVERS).anyMatch(m -> m.id().equals(self.id()))) {
      accuse(link, Evidence.REFUSED);
    }
  }

  /** Watches a member that this peer cannot work without, until it answers. */
  void doubt(PeerId id) {
    Link link = watch(id);
    if (link != null) {
      link.needUntil(self.nowMs() + DOUBT_LIFE_MS);
    }
  }

  /** Watches the member, if it is not a neighbour, until it answers. */
  @Nullable Link watch(PeerId id) {
    Member member = trusted(id);
    Link link = linkTo(id);
    if (member == null || link != null) {
      return link;
    }
    link = new Link(member, self.nowMs() + DOUBT_GRACE_MS);
    doubts.put(id, new Doubt(link, self.nowMs()), DOUBT_LIFE_MS + strain.allowanceMs());
    return link;
  }

  private @Nullable Member trusted(PeerId id) {
    Member member = self.admitted() && !id.equals(self.id()) ? self.view().member(id) : null;
    return member == null || member.state() == State.SUSPECT ? null : member;
  }

  private @Nullable Link linkTo(PeerId id) {
    Link neighbour = neighbours.get(id);
    Doubt doubt = neighbour == null ? doubts.get(id) : null;
    return doubt == null ? neighbour : doubt.link();
  }

  boolean steady() {
    long sinceMs = self.nowMs() - STEADY_WITHIN_MS - strain.allowanceMs();
    long answering = neighbours.values().stream().filter(l -> l.confirmedSince(sinceMs)).count();
    return enough(answering, neighbours.size());
  }

  /** Whether a peer that reaches this many of its neighbours would stay clear of two accusers. */
  static boolean enough(long answering, int neighbours) {
    return answering >= Math.max(Math.min(1, neighbours), neighbours - 1);
  }
}
