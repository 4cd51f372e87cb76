package dev.allot.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pool is written as its zones and their sizes, and "=9" is nine peers with no zone. */
class StrayZonesTest {
  private static final int SHARDS = 64;

  private final List<Member> members = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=9 x=1 y=1 z=1",
        "a=9 x=1 y=1 z=1",
        "=14 x=2 y=2 z=2",
        "=3997 x=1 y=1 z=1",
        "a=4 b=4 c=4 =1",
        "a=1333 b=1333 c=1333 typo=1"
      })
  void noPeerHoldsOverOneSeatMoreThanAnEvenShare(String pool) {
    Multiset<PeerId> seats = HashMultiset.create();
    settle(pool).sets().forEach(set -> seats.addAll(set.replicas()));

    assertThat(seats.entrySet())
        .allMatch(peer -> peer.getCount() <= Math.ceilDiv(4 * SHARDS, members.size()) + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "a=360 b=20 c=20, 3",
    "a=100 b=100 c=2, 3",
    "a=4 b=1 c=1, 3",
    "a=4 b=4 c=4 =1, 3",
    "a=6 b=6 c=1, 2"
  })
  void smallZonesStillKeepAnyZoneFromHoldingThreeSeats(String pool, int leastZones) {
    assertThat(settle(pool).sets())
        .allSatisfy(
            set -> {
              Multiset<String> zones = HashMultiset.create();
              set.replicas().forEach(id -> zones.add(members.get((int) id.bits()).zone()));
              assertThat(zones.entrySet())
                  .hasSizeGreaterThanOrEqualTo(leastZones)
                  .allMatch(zone -> zone.getCount() <= 2);
            });
  }

  private ShardTable settle(String pool) {
    SplittableRandom random = new SplittableRandom(1);
    for (String group : pool.split(" ", -1)) {
      String[] parts = group.split("=", -1);
      for (String zone : Collections.nCopies(Integer.parseInt(parts[1]), parts[0])) {
        int n = members.size();
        Address address = new Address("m" + n, 1);
        members.add(
            new Member(
                new PeerId(n), address, random.nextLong(), 8, List.of(), zone, Member.State.UP));
      }
    }
    ShardTable table = ShardPlanner.founding(SHARDS, members.subList(0, 3), 1);
    for (long epoch = 2; epoch < 100; epoch++) {
      ShardTable before = table;
      List<ShardAmendment> copied =
          IntStream.range(0, SHARDS)
              .<ShardAmendment>mapToObj(s -> new ShardAmendment.Whole(s, before.set(s).term()))
              .toList();
      table = ShardPlanner.next(before, members, copied, epoch);
      if (table.equals(before)) {
        return table;
      }
    }
    throw new AssertionError("the shards move without end");
  }
}
