package dev.allot.membership.rules;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.PlannedStop;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import dev.allot.view.Zones;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whether the pool can spare a stable peer just now. Several may go at once while it could still
 * lose a zone, or two more voters. A pool that is too small for that lets one go when all is well.
 */
public final class StopSafety {
  private static final int SPARE_VOTERS = 2;
  private static final int ZONES_TO_SPARE_ONE = 3;
  private static final long RECENTLY_GONE_MS = Duration.ofDays(1).toMillis();

  private final View view;
  private final List<Member> stable;
  private final List<Member> away;
  private final long wallMs;
  private final Set<PeerId> staying = new HashSet<>();

  public StopSafety(View view, long wallMs) {
    this(view, view.roster().stable(), view.away(), wallMs);
  }

  /** The peers may be newer than the view, which gives the votes and the shards. */
  StopSafety(View view, List<Member> stable, List<Member> away, long wallMs) {
    this.view = view;
    this.stable = stable;
    this.away = away.stream().filter(peer -> !peer.workerOnly()).toList();
    this.wallMs = wallMs;
    stable.stream()
        .filter(peer -> peer.state() == State.UP && !peer.onProbation())
        .filter(peer -> !peer.plannedStop().failing())
        .filter(peer -> view.shards().room(peer.id()).atLeast(Room.LOW))
        .forEach(peer -> staying.add(peer.id()));
  }

  void letGo(Member peer) {
    staying.remove(peer.id());
  }

  /** Why it cannot go now, as a clause for an operator. */
  public Optional<String> objectionTo(Member peer) {
    if (peer.workerOnly()) {
      return Optional.empty();
    }
    Predicate<PeerId> stays = id -> staying.contains(id) && !id.equals(peer.id());
    List<ReplicaSet> held = view.shards().sets().stream().filter(set -> set.lists(peer)).toList();
    boolean ample =
        votesToSpare(stays)
            && held.stream()
                .allMatch(
                    set -> set.replicas().stream().filter(stays).count() >= ReplicaSet.COPIES);
    return ample ? copying(held, stays) : objectionToGoingAlone(peer, stays);
  }

  /** Those that are away count, or each grant would lower the bar for the next. */
  private boolean votesToSpare(Predicate<PeerId> stays) {
    int level = Zones.partingLevel(view.voters());
    Set<String> zones = new HashSet<>();
    Multiset<String> votes = HashMultiset.create();
    for (Member voter : Iterables.concat(view.voters(), away)) {
      String zone = Zones.at(voter.zone(), level);
      zones.add(zone);
      votes.add(zone, stays.test(voter.id()) ? 1 : 0);
    }
    zones.remove("");
    int largestZone =
        zones.size() < ZONES_TO_SPARE_ONE
            ? 0
            : zones.stream().mapToInt(votes::count).max().orElse(0);
    int claims = Math.max(view.voters().size(), stable.size() + away.size());
    return Headcount.afterRedraw(votes.size(), claims)
        .less(Math.max(SPARE_VOTERS, largestZone))
        .works();
  }

  private Optional<String> objectionToGoingAlone(Member peer, Predicate<PeerId> stays) {
    for (Member other : stable) {
      if (!other.id().equals(peer.id()) && !staying.contains(other.id())) {
        return Optional.of(other.name() + " " + troubleOf(other));
      }
    }
    if (!away.isEmpty()) {
      return Optional.of(away.getFirst().name() + " is not back yet");
    }
    // Only a pool that is meant to have three peers may refuse tasks for a restart.
    return view.gone().stream()
        .filter(_ -> stable.size() <= ReplicaSet.COPIES)
        .filter(gone -> !gone.workerOnly() && (gone.stopping() || gone.state() == State.SUSPECT))
        .filter(gone -> wallMs - gone.sinceMs() < RECENTLY_GONE_MS)
        .findFirst()
        .map(
            gone ->
                "fewer than 3 stable peers would run; add one, start %s, or run `allot forget %s`"
                    .formatted(gone.name(), Member.diskName(gone.disk())))
        .or(this::tooFew)
        .or(() -> outvotedWithout(peer))
        .or(() -> copying(view.shards().sets(), stays));
  }

  private Optional<String> outvotedWithout(Member peer) {
    int seats = view.voters().size();
    return Headcount.afterStopOf(each -> each.id().equals(peer.id()), stable, seats).hasMajority()
        ? Optional.empty()
        : Optional.of(
            "stopped peers keep their votes, and so %d stable peers must run; %s"
                .formatted(
                    Quorums.majority(seats), PoolRisks.howToEndSeatsOf(view.stoppedVoters())));
  }

  private static String troubleOf(Member peer) {
    if (peer.state() == State.DRAINING) {
      return "is leaving";
    }
    if (peer.plannedStop().failing()) {
      return "failed after its restart, and starts no command that works, or has yet to stay up for a minute";
    }
    if (peer.state() == State.UP && peer.probation() == Member.Probation.ANSWERING) {
      return "has yet to answer promptly for 30 s";
    }
    return peer.state() == State.SUSPECT || peer.silent() ? "does not answer" : "has a full disk";
  }

  private Optional<String> tooFew() {
    return stable.size() < ReplicaSet.COPIES
        ? Optional.of("fewer than 3 stable peers run")
        : Optional.empty();
  }

  private Optional<String> copying(List<ReplicaSet> sets, Predicate<PeerId> stays) {
    return sets.stream().allMatch(set -> set.whole() || (set.steady() && !worthWaiting(set, stays)))
        ? Optional.empty()
        : Optional.of("some shards do not have all their copies yet");
  }

  /**
   * A stop that leaves fewer than three seats with the history has it copied before the peer exits.
   * A peer that restarts is back sooner than that.
   */
  private boolean worthWaiting(ReplicaSet set, Predicate<PeerId> stays) {
    return set.seats().stream().filter(seat -> seat.whole() && stays.test(seat.id())).count()
            < ReplicaSet.COPIES
        && away.stream()
            .filter(peer -> peer.plannedStop().is(PlannedStop.Kind.RESTART))
            .anyMatch(peer -> set.awaited().stream().anyMatch(seat -> seat.answeredBy(peer)));
  }
}
