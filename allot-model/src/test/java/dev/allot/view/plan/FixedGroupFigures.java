package dev.allot.view.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.view.ReplicaSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares the planner's sets with fixed groups of five, when a random tenth of the peers is lost.
 */
final class FixedGroupFigures {
  private static final int DRAWS = 50_000;

  private FixedGroupFigures() {}

  public static void main(String[] args) {
    for (int each : new int[] {10, 50, 1333}) {
      print(
          "4 seats",
          3 * each,
          new ZonedPool("=" + 3 * each).table.sets().stream().map(ReplicaSet::replicas).toList());
      print(
          "5 seats",
          3 * each,
          new ZonedPool("a=%d b=%<d c=%<d".formatted(each))
              .table.sets().stream().map(ReplicaSet::replicas).toList());
      print("most groups", 3 * each, grouped(Math.min(ZonedPool.SHARDS, 3 * each / 5)));
      print("13 groups", 3 * each, grouped(Math.min(13, 3 * each / 5)));
    }
  }

  /** Any five peers in a row are 2 + 2 + 1, if the zones take turns. */
  private static List<List<PeerId>> grouped(int groups) {
    return IntStream.range(0, ZonedPool.SHARDS)
        .mapToObj(
            shard ->
                IntStream.range(0, 5)
                    .mapToObj(seat -> new PeerId(shard % groups * 5L + (seat + shard / groups) % 5))
                    .toList())
        .toList();
  }

  private static void print(String name, int peers, List<List<PeerId>> sets) {
    SplittableRandom random = new SplittableRandom(1);
    int any = 0;
    int anyStopped = 0;
    long stopped = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      Set<PeerId> lost =
          random
              .longs(0, peers)
              .distinct()
              .limit(peers / 10)
              .mapToObj(PeerId::new)
              .collect(Collectors.toSet());
      List<List<PeerId>> hit =
          sets.stream().filter(set -> set.stream().filter(lost::contains).count() >= 3).toList();
      long withOwner = hit.stream().filter(set -> lost.contains(set.getFirst())).count();
      any += hit.isEmpty() ? 0 : 1;
      anyStopped += withOwner == 0 ? 0 : 1;
      stopped += withOwner;
    }
    int most =
        HashMultiset.create(sets.stream().flatMap(List::stream).toList()).entrySet().stream()
            .mapToInt(Multiset.Entry::getCount)
            .max()
            .orElseThrow();
    System.out.printf(
        "%d peers, %s: three seats %.1f%%, with the owner %.1f%%, shards then %.1f, most seats a peer %d%n",
        peers,
        name,
        100.0 * any / DRAWS,
        100.0 * anyStopped / DRAWS,
        (double) stopped / anyStopped,
        most);
  }
}
