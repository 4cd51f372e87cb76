package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says which zones the pool could not go on without, and what to add. */
public final class ZoneRisks {
  private ZoneRisks() {}

  /** One sentence for each such zone. A pool that names no zone has none. */
  public static List<String> of(List<Member> stable, List<Member> voters, ShardTable shards) {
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
          int others = stable.size() - peers.size();
          String cause;
          if (2 * votes >= voters.size()) {
            cause = "it has %d of the %d voters".formatted(votes, voters.size());
          } else if (others < ReplicaSet.COPIES) {
            cause = "fewer than 3 stable peers would be left";
          } else if (held > 0) {
            cause = "it has three copies of %d of the %d shards".formatted(held, shards.count());
          } else {
            return;
          }
          sentences.add(
              "The loss of zone %s would stop the pool, as %s. %s"
                  .formatted(zone, cause, advice(stable, zones.size(), peers.size())));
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
