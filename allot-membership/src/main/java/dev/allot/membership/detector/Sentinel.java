package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes a silent owner's shards away long before it can be suspected. Five voters, spread over the
 * zones, are sentinels. On a doubt, each polls the owner, and then everyone with a seat or a vote,
 * so that one view passes over all the silent. The {@link SentinelQuorum} weighs what they find.
 *
 * <p>No promise rests on this, and whatever it leaves alone is suspected as usual.
 */
public final class Sentinel {
  private static final int SENTINELS = 5;
  private static final long STEP_MS = 20;

  private static final long VERDICT_LIFE_MS = 1000;
  private static final int MAX_VERDICTS = 4096;
  private static final long MOST_ALLOWANCE_MS = 500;

  private final Self self;
  private final LocalHealth health;
  private final SentinelQuorum jury;
  private final Polls polls;
  private final Probations probations;
  private final Alarm step;
  private final Set<PeerId> doubted = new LinkedHashSet<>();
  private final Expiring<PeerId, Patience.Verdict> foundSilent;
  private final Expiring<PeerId, PeerId> told;
  private boolean onDuty;
  private boolean standsAside;
  private boolean polledAll;
  private long polledAllAtMs;
  private long steppedAtMs;

  /** {@code propose} starts a ballot here, and {@code submit} at the usual proposer. */
  public Sentinel(
      Self self, LocalHealth health, Consumer<Petition> propose, Consumer<Petition> submit) {
    this.self = self;
    this.health = health;
    jury = new SentinelQuorum(self, propose);
    polls = new Polls(self, health);
    probations = new Probations(self, polls, submit);
    told = new Expiring<>(self, MAX_VERDICTS);
    step = new Alarm(self, this::step);
    foundSilent = new Expiring<>(self, MAX_VERDICTS);
  }

  /** The first voter of each zone, then the second, and so on. */
  private List<Member> sentinels() {
    List<Member> voters =
        self.view().voters().stream().filter(voter -> self.view().trusts(voter.id())).toList();
    int level = Zones.partingLevel(voters);
    Multiset<String> zones = HashMultiset.create();
    Map<PeerId, Integer> placesInZone = new HashMap<>();
    voters.forEach(
        voter -> placesInZone.put(voter.id(), zones.add(Zones.at(voter.zone(), level), 1)));
    return voters.stream()
        .sorted(
            Comparator.comparing(Member::onProbation)
                .thenComparingInt(voter -> placesInZone.getOrDefault(voter.id(), 0)))
        .limit(SENTINELS)
        .toList();
  }

  /** A peer that stands aside judges nobody, and answers no poll. */
  public void tick(boolean standingAside) {
    standsAside = standingAside;
    polls.withPeers.tick();
    polls.withZones.tick();
    // A pool of three commits nothing without any one of them, whoever owns its shards.
    List<Member> stable = self.view().roster().stable();
    boolean useful =
        self.seated()
            && (stable.size() > ReplicaSet.COPIES || stable.stream().anyMatch(Member::onProbation));
    List<Member> sentinels = useful ? sentinels() : List.of();
    onDuty = !standsAside && sentinels.contains(self.member());
    if (onDuty) {
      probations.tick(sentinels.getFirst().id().equals(self.id()));
      polls.tick();
    } else {
      probations.forget();
      polls.forget();
    }
  }

  /**
   * Any member may raise a doubt, as the sentinels look for themselves. A worker's goes by its
   * watchers, or hundreds would dial the sentinels at once.
   */
  public void tell(List<PeerId> peers) {
    List<PeerId> news = peers.stream().filter(peer -> !told.has(peer)).toList();
    if (news.isEmpty()) {
      return;
    }
    news.forEach(peer -> told.put(peer, peer, STEP_MS));
    List<Member> hearers =
        self.workerOnly() ? self.view().watchers().usualOf(self.id()) : sentinels();
    hearers.forEach(to -> self.send(to.address(), to.id(), new MembershipMessage.Doubt(news)));
  }

  public void receive(PeerId from, MembershipMessage.Poll poll) {
    Member sentinel = self.admitted() ? self.view().member(from) : null;
    if (sentinel != null && !standsAside) {
      polls.withPeers.raiseTo(poll.patienceMs());
      polls.withZones.raiseTo(poll.zonePatienceMs());
      self.send(sentinel.address(), from, new MembershipMessage.Polled(poll.sentAtMs()));
    }
  }

  public void receive(PeerId from, MembershipMessage.Polled answer) {
    long lateMs = polls.answered(from, answer.echoMs());
    Patience.Verdict verdict = foundSilent.get(from);
    if (verdict != null) {
      foundSilent.remove(from);
      verdict.answeredAfter(lateMs);
    } else if (doubted.contains(from)) {
      polls.withPeers.nearMiss(lateMs);
    }
    probations.answered(from, lateMs);
    doubted.remove(from);
  }

  public void receive(PeerId from, MembershipMessage.Doubt doubt) {
    Member doubter = self.admitted() && !self.workerOnly() ? self.view().member(from) : null;
    if (doubter != null && doubter.workerOnly()) {
      tell(doubt.peers());
      return;
    }
    // Where peers are starved, each move of a shard would bring on the next.
    if (!onDuty || health.allowanceMs() > MOST_ALLOWANCE_MS) {
      return;
    }
    if (doubted.isEmpty()) {
      polledAll = false;
      steppedAtMs = self.nowMs();
    }
    for (PeerId peer : doubt.peers()) {
      if (open(peer) && doubted.add(peer)) {
        polls.poll(peer);
        step.setWithinMs(STEP_MS);
      }
    }
  }

  /** Whether this sentinel could find it silent, and the view does not say so yet. */
  private boolean open(PeerId id) {
    PolledPeer peer = polls.peers().get(id);
    return peer != null
        && peer.known(self.nowMs())
        && !requireNonNull(self.view().member(id)).silent();
  }

  private void step() {
    // After a stall of its own, answers may be waiting to be read.
    boolean stalled = self.nowMs() - steppedAtMs > 2 * STEP_MS;
    steppedAtMs = self.nowMs();
    doubted.removeIf(peer -> !open(peer));
    if (doubted.isEmpty()) {
      return;
    }
    if (!polledAll && doubted.stream().anyMatch(peer -> overdueMs(peer) >= STEP_MS / 2)) {
      polledAll = true;
      polledAllAtMs = self.nowMs();
      polls.peers().keySet().stream().filter(this::open).forEach(polls::poll);
    }
    List<PeerId> owing =
        polls.peers().keySet().stream().filter(id -> open(id) && polled(id).owes()).toList();
    Patience patience = patienceWith(owing);
    long limitMs = patience.ms() + health.allowanceMs();
    List<PeerId> silent = owing.stream().filter(id -> overdueMs(id) >= limitMs).toList();
    // While a cut spreads, somebody has always only just fallen silent.
    boolean due =
        silent.size() == owing.size()
            || doubted.stream()
                .anyMatch(
                    id ->
                        silent.contains(id)
                            && self.nowMs() - polledAllAtMs
                                >= polled(id).roundTripMs() + limitMs + STEP_MS);
    if (polledAll && !stalled && due) {
      conclude(silent, patience);
    } else {
      step.setInMs(STEP_MS);
    }
  }

  private Patience patienceWith(List<PeerId> owing) {
    List<Member> polled =
        polls.peers().keySet().stream().map(id -> requireNonNull(self.view().member(id))).toList();
    return polled.stream()
            .map(Member::zone)
            .anyMatch(Zones.failing(polled, peer -> owing.contains(peer.id())))
        ? polls.withZones
        : polls.withPeers;
  }

  private void conclude(List<PeerId> silent, Patience patience) {
    silent.forEach(
        id -> foundSilent.put(id, new Patience.Verdict(patience, patience.ms()), VERDICT_LIFE_MS));
    MembershipMessage.FoundSilent finding =
        new MembershipMessage.FoundSilent(List.copyOf(doubted), silent);
    doubted.clear();
    if (2L * silent.size() > polls.peers().keySet().stream().filter(this::open).count()) {
      return; // It is this sentinel that is cut off.
    }
    sentinels().forEach(to -> self.send(to.address(), to.id(), finding));
  }

  public void receive(PeerId from, MembershipMessage.FoundSilent finding) {
    if (onDuty) {
      List<PeerId> sentinels = sentinels().stream().map(Member::id).toList();
      long roundTripMs =
          sentinels.stream()
              .filter(this::open)
              .mapToLong(id -> polled(id).roundTripMs())
              .max()
              .orElse(0);
      jury.hear(from, finding, sentinels, roundTripMs);
    }
  }

  private long overdueMs(PeerId id) {
    return polled(id).overdueMs(self.nowMs());
  }

  private PolledPeer polled(PeerId id) {
    return requireNonNull(polls.peers().get(id));
  }
}
