package dev.allot.membership.rules;

import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardTable;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says what the pool could not go on without, and what to do about that. */
public final class PoolRisks {
  private PoolRisks() {}

  /** In sentences for an operator. */
  public static List<String> of(List<Member> stable, List<Member> voters, ShardTable shards) {
    List<String> sentences = ofZones(stable, voters, shards);
    Set<PeerId> members = stable.stream().map(Member::id).collect(Collectors.toSet());
    List<Member> stopped = voters.stream().filter(voter -> !members.contains(voter.id())).toList();
    if (!stopped.isEmpty()) {
      boolean spare = Headcount.afterFailureOf(_ -> false, stable, voters).less(1).hasMajority();
      sentences.add(
          "Stopped peers keep their votes for up to a day, so %d stable peers must run%s. To end that, %s."
              .formatted(
                  Quorums.majority(voters.size()),
                  spare ? "" : ", and the loss of one more peer would stop the pool",
                  howToEndSeatsOf(stopped)));
    }
    return sentences;
  }

  static String howToEndSeatsOf(List<Member> stopped) {
    return "add a peer, or start %s, or for one that is gone for good run %s"
        .formatted(
            stopped.stream().map(Member::name).collect(Collectors.joining(", ")),
            stopped.stream()
                .map(
                    peer ->
                        "`allot forget %s` (%s)"
                            .formatted(Member.diskName(peer.disk()), peer.host()))
                .collect(Collectors.joining(", ")));
  }

  /** A pool that names no zone has none. */
  private static List<String> ofZones(List<Member> stable, List<Member> voters, ShardTable shards) {
    int level = Zones.partingLevel(stable);
    Map<String, Set<PeerId>> zones =
        stable.stream()
            .filter(peer -> !peer.zone().isEmpty())
            .collect(
                Collectors.groupingBy(
                    peer -> Zones.at(peer.zone(), level),
                    TreeMap::new,
                    Collectors.mapping(Member::id, Collectors.toSet())));
    List<String> sentences = new ArrayList<>();
    zones.forEach(
        (zone, peers) -> {
          long votes = voters.stream().map(Member::id).filter(peers::contains).count();
          long held =
              shards.sets().stream()
                  .filter(
                      set ->
                          set.replicas().stream().filter(peers::contains).count()
                              >= ReplicaSet.COPIES)
                  .count();
          Headcount left =
              Headcount.afterFailureOf(peer -> peers.contains(peer.id()), stable, voters);
          String advice = advice(stable, zones.size(), peers.size());
          String cause;
          if (!left.hasMajority() && left.votes() + votes < voters.size()) {
            cause = "only %d of the %d voters would run".formatted(left.votes(), voters.size());
            advice = "Bring back the peers that have stopped or do not answer.";
          } else if (!left.hasMajority()) {
            cause = "it has %d of the %d voters".formatted(votes, voters.size());
          } else if (!left.works()) {
            cause = "fewer than 3 stable peers would be left";
          } else if (held > 0) {
            cause = "it has three copies of %d of the %d shards".formatted(held, shards.count());
          } else {
            return;
          }
          sentences.add(
              "The loss of zone %s would stop the pool, as %s. %s".formatted(zone, cause, advice));
        });
    return sentences;
  }

  private static String advice(List<Member> stable, int zones, int inZone) {
    int missing = Math.max(ReplicaSet.COPIES, inZone + 1) - (stable.size() - inZone);
    if (zones < 3) {
      return "Add stable peers in %s, at least two to a zone, until no zone has half of them. They may be small machines with --slots 0."
          .formatted(zones == 1 ? "two more zones" : "a third zone");
    } else if (stable.stream().anyMatch(peer -> peer.state() == Member.State.SUSPECT)) {
      return "Bring back the peers that do not answer.";
    } else if (stable.stream().anyMatch(peer -> peer.zone().isEmpty())) {
      return "Give every stable peer a --zone.";
    }
    return missing > 0
        ? "Add stable peers in the other zones, or make peers of this one worker-only: %d in all would do."
            .formatted(missing)
        : "This passes once the copies have moved.";
  }
}
