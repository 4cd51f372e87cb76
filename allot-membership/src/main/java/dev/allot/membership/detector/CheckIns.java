package dev.allot.membership.detector;

import dev.allot.env.Address;
import dev.allot.env.PacketLoss;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.CheckIn;
import dev.allot.membership.message.MembershipMessage.CheckedIn;
import dev.allot.view.Member;
import dev.allot.view.Watchers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A worker's links to its watchers. It checks in with its usual two, and while either is silent,
 * with the next voter that answers. It accuses nobody.
 */
public final class CheckIns {
  private static final long PERIOD_MS = 1000;
  private static final long ASK_AGAIN_MS = 500;

  /** Soon enough that a stand-in speaks for the worker before its usual watchers are believed. */
  private static final long SILENT_AFTER_MS = 1000;

  /** Hundreds dial a stand-in at once. If they moved on before their turn, they would dial all. */
  private static final long NEW_LINK_SILENT_AFTER_MS = 3000;

  /** Silent stand-ins take turns, as each open dial costs a handshake once a cut has healed. */
  private static final long RETRY_STAND_IN_MS = 5000;

  /**
   * If a worker's first two stand-ins are silent too, the voters are likely overloaded, and every
   * further handshake adds to that. So it tries one more only this often.
   */
  private static final long WIDEN_EVERY_MS = 20_000;

  /** A worker that still has one watcher is in no hurry, so a lost zone's workers dial in turn. */
  private static final long SPREAD_DIALS_MS = 20_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Self self;
  private final LocalHealth health;
  private final VoterLiveness liveness;
  private final Map<PeerId, Link> links = new LinkedHashMap<>();
  private List<Member> ranked = List.of();
  private PeerId caller = PeerId.ANY;
  private long warmAtMs = NEVER;
  private long answeredAtMs;
  private long secondDueAtMs = NEVER;
  private long retriedAtMs = NEVER;

  private static final class Link {
    long sentAtMs = NEVER;
    long unansweredSinceMs = NEVER;
    boolean everAnswered;
    boolean refused;
    boolean crowded;

    // What the last check-in said.
    boolean hears;
    long periodMs = PERIOD_MS;
    PeerId briefer = PeerId.ANY;
  }

  public CheckIns(Self self, LocalHealth health, VoterLiveness liveness) {
    this.self = self;
    this.health = health;
    this.liveness = liveness;
  }

  public void membersChanged() {
    if (!self.workerOnly()) {
      return;
    }
    if (warmAtMs == NEVER) {
      warmAtMs = self.nowMs() + Heartbeats.WARM_UP_MS;
      answeredAtMs = self.nowMs();
    }
    ranked = self.view().watchers().rankedBy(self.id());
    links.keySet().retainAll(ranked.stream().map(Member::id).toList());
    tick();
  }

  public void tick() {
    int hopeful = 0;
    long standInsLeft = Watchers.PER_WORKER + (self.nowMs() - answeredAtMs) / WIDEN_EVERY_MS;
    PeerId briefer = briefer();
    int needed = watchersNeeded();
    List<Member> silentStandIns = new ArrayList<>();
    for (int rank = 0; rank < ranked.size(); rank++) {
      Member watcher = ranked.get(rank);
      boolean usual = rank < Watchers.PER_WORKER;
      boolean trusted = watcher.state() != Member.State.SUSPECT;
      boolean wanted = trusted && hopeful < needed;
      boolean inReach = answeredBy(watcher.id()) || watcher.id().equals(caller);
      if (!usual && !(wanted && (standInsLeft-- > 0 || inReach))) {
        links.remove(watcher.id());
        continue;
      }
      Link link = linkTo(watcher);
      boolean silent = silent(link);

      hopeful += silent || watcher.silent() ? 0 : 1;
      if (!briefer.equals(link.briefer) || heard(link) != link.hears) {
        checkIn(watcher, link, briefer);
      } else if (silent && !usual) {
        silentStandIns.add(watcher);
      } else if (self.nowMs() - link.sentAtMs >= gapMs(link) - Heartbeats.TICK_MS / 2) {
        checkIn(watcher, link, briefer);
      }
    }
    retryOneOf(silentStandIns, briefer);
  }

  private void retryOneOf(List<Member> standIns, PeerId briefer) {
    Member next =
        standIns.stream().min(Comparator.comparingLong(each -> linkTo(each).sentAtMs)).orElse(null);
    if (next != null
        && self.nowMs() - Math.max(retriedAtMs, linkTo(next).sentAtMs) >= RETRY_STAND_IN_MS) {
      retriedAtMs = self.nowMs();
      checkIn(next, linkTo(next), briefer);
    }
  }

  private Link linkTo(Member watcher) {
    return links.computeIfAbsent(watcher.id(), _ -> new Link());
  }

  private int watchersNeeded() {
    long sound =
        ranked.stream()
            .limit(Watchers.PER_WORKER)
            .filter(watcher -> watcher.sound() && answeredBy(watcher.id()))
            .count();
    if (sound != 1) {
      secondDueAtMs = NEVER;
    } else if (secondDueAtMs == NEVER) {
      secondDueAtMs = self.nowMs() + self.random().nextLong(SPREAD_DIALS_MS);
    }
    return self.nowMs() < secondDueAtMs ? 1 : Watchers.PER_WORKER;
  }

  private PeerId briefer() {
    for (Member watcher : ranked) {
      if (watcher.state() != Member.State.SUSPECT && answeredBy(watcher.id())) {
        return watcher.id();
      }
    }
    return PeerId.ANY;
  }

  private long gapMs(Link link) {
    if (silent(link)) {
      return PERIOD_MS;
    }
    // More packets tell sooner whether this machine keeps losing them.
    return link.unansweredSinceMs == NEVER && self.loss() != PacketLoss.Degree.SOME
        ? (calm() ? link.periodMs : PERIOD_MS)
        : ASK_AGAIN_MS;
  }

  /** Whether it has just its usual two, and both answer. */
  private boolean calm() {
    return links.size() == Watchers.PER_WORKER
        && self.is(Member.State.UP)
        && self.loss() == PacketLoss.Degree.NONE
        && links.values().stream()
            .allMatch(
                link ->
                    heard(link)
                        && (link.unansweredSinceMs == NEVER
                            || self.nowMs() - link.unansweredSinceMs < Heartbeats.TICK_MS / 2));
  }

  /** Crowded watchers take turns, so that the worker still hears of the pool every second. */
  private long nextPeriodMs(Link link) {
    boolean inTurn =
        link.crowded
            && calm()
            && links.values().stream()
                .anyMatch(
                    other ->
                        other != link
                            && Math.abs(other.sentAtMs + other.periodMs - self.nowMs() - PERIOD_MS)
                                < PERIOD_MS * 5 / 8);
    return inTurn ? 2 * PERIOD_MS : PERIOD_MS;
  }

  private boolean silent(Link link) {
    long limitMs = link.everAnswered ? SILENT_AFTER_MS : NEW_LINK_SILENT_AFTER_MS;
    long waitedMs = self.nowMs() - Math.max(link.unansweredSinceMs, health.awakeSinceMs());
    return link.refused
        || (link.unansweredSinceMs != NEVER && waitedMs >= limitMs + health.patienceMs());
  }

  private boolean heard(Link link) {
    return link.everAnswered && !silent(link);
  }

  private void checkIn(Member watcher, Link link, PeerId briefer) {
    long now = self.nowMs();
    link.periodMs = nextPeriodMs(link);
    link.sentAtMs = now;
    link.hears = heard(link);
    link.briefer = briefer;
    if (link.unansweredSinceMs == NEVER) {
      link.unansweredSinceMs = now;
    }
    long nextInMs = Math.max(link.periodMs + health.allowanceMs(), warmAtMs - now);
    CheckIn checkIn = new CheckIn(self.epoch(), now, nextInMs, link.hears, briefer, self.address());
    // If all the voters have restarted, only a successor can tell this worker so.
    self.send(watcher.address(), silent(link) ? PeerId.ANY : watcher.id(), checkIn);
  }

  public void receive(PeerId from, CheckedIn answer) {
    Link link = links.get(from);
    // A watcher that is cut off from the pool cannot speak for this worker.
    if (link == null || answer.majorityAgeMs() > VoterLiveness.ADRIFT_MS) {
      return;
    }
    long now = self.nowMs();
    if (heard(link)) {
      health.answerTookMs(now - Math.max(answer.echoMs(), health.awakeSinceMs()), now);
    }
    if (answer.epoch() <= self.epoch()) {
      liveness.heardOfMajority(answer.echoMs() - answer.majorityAgeMs());
    }
    answeredAtMs = now;
    link.crowded = answer.crowded() != null;
    link.everAnswered = true;
    link.refused = false;
    link.unansweredSinceMs = NEVER;
    if (!link.hears) {
      tick();
    }
  }

  /** A voter that reaches this worker is worth a try, whatever its rank. */
  public void calledBy(PeerId voter) {
    caller = voter;
  }

  public void refused(Address address) {
    for (Member watcher : ranked) {
      Link link = links.get(watcher.id());
      if (link != null && watcher.address().equals(address)) {
        link.refused = true;
      }
    }
  }

  /** Whether that voter watches this worker, and answers it. */
  public boolean answeredBy(PeerId voter) {
    Link link = links.get(voter);
    return link != null && heard(link);
  }

  /** Whether some watcher that the pool trusts answers. */
  public boolean steady() {
    return !briefer().equals(PeerId.ANY);
  }
}
