package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * A sentinel's polls of the peers that have seats or votes. A slow round keeps their links open and
 * measures their distances, so that a quick one can tell silence from either.
 */
final class Polls {

  private static final int POLLS_PER_TICK = 8;
  private static final long LEAST_PERIOD_MS = 2000;

  private final Self self;
  private final LocalHealth health;
  private final Map<PeerId, PolledPeer> peers = new LinkedHashMap<>();
  private long epoch;
  final Patience withPeers = new Patience();

  /** Machines seldom stall together, so one's stall must not slow the takeover from a zone. */
  final Patience withZones = new Patience();

  Polls(Self self, LocalHealth health) {
    this.self = self;
    this.health = health;
  }

  Map<PeerId, PolledPeer> peers() {
    if (epoch != self.epoch()) {
      epoch = self.epoch();
      AgreedView view = self.view();
      Set<PeerId> roll = new LinkedHashSet<>(view.voterIds());
      view.shards().sets().forEach(set -> roll.addAll(set.replicas()));
      view.roster().stable().stream()
          .filter(Member::onProbation)
          .forEach(peer -> roll.add(peer.id()));
      roll.removeIf(id -> id.equals(self.id()) || !view.trusts(id));
      peers.keySet().retainAll(roll);
      roll.forEach(id -> peers.computeIfAbsent(id, _ -> new PolledPeer()));
    }
    return peers;
  }

  void forget() {
    peers.clear();
    epoch = 0;
  }

  void tick() {

    peers().entrySet().stream()
        .filter(peer -> peer.getValue().polledAtMs() <= self.nowMs() - LEAST_PERIOD_MS)
        .sorted(Comparator.comparingLong(peer -> peer.getValue().polledAtMs()))
        .limit(POLLS_PER_TICK)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::poll);
  }

  void poll(PeerId id) {
    PolledPeer peer = peers().get(id);
    if (peer != null) {
      peer.polledAt(self.nowMs());
      self.send(
          requireNonNull(self.view().member(id)).address(),
          id,
          new MembershipMessage.Poll(self.nowMs(), withPeers.ms(), withZones.ms()));
    }
  }

  /** Returns how late the answer was. One from a peer that is polled no more is too late. */
  long answered(PeerId from, long echoMs) {
    PolledPeer peer = peers.get(from);
    return peer == null ? Long.MAX_VALUE : peer.answered(echoMs, self.nowMs()) - peer.roundTripMs();
  }

  /** How overdue an answer may be. */
  long patienceMs() {
    return withPeers.ms() + health.allowanceMs();
  }
}
