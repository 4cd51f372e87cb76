package dev.allot.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.view.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StrayZonesTest {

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
    ZonedPool settled = new ZonedPool(pool);
    settled.table.sets().forEach(set -> seats.addAll(set.replicas()));

    assertThat(seats.entrySet())
        .allMatch(
            peer -> peer.getCount() <= Math.ceilDiv(seats.size(), settled.members.size()) + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "a=360 b=20 c=20, 3",
    "a=100 b=100 c=2, 3",
    "a=4 b=1 c=1, 3",
    "a=4 b=4 c=4 =1, 3",
    "a=6 b=6 c=1, 2",
    "v=1 w=1 x=1 y=1 z=1 a=4, 3"
  })
  void smallZonesStillKeepAnyZoneFromHoldingThreeSeats(String pool, int leastZones) {
    ZonedPool settled = new ZonedPool(pool);
    assertThat(settled.table.sets())
        .allSatisfy(
            set -> {
              Multiset<String> zones = settled.zonesOf(set, 0);
              assertThat(zones.entrySet())
                  .hasSizeGreaterThanOrEqualTo(leastZones)
                  .allMatch(zone -> zone.getCount() <= 2);
            });
  }

  @Test
  void noZoneWithUnderHalfOfThePeersHoldsThreeSeats() {
    SplittableRandom random = new SplittableRandom(1);
    for (int layout = 0; layout < Integer.getInteger("layouts", 100); layout++) {
      int peers = random.nextInt(9, 16);
      List<String> zones = new ArrayList<>();
      for (int left = peers; left > 0; ) {
        int size = Math.min(left, random.nextInt(3) > 0 ? 1 : random.nextInt(2, (peers + 1) / 2));
        zones.add("z" + left + "=" + size);
        left -= size;
      }
      ZonedPool pool = new ZonedPool(String.join(" ", zones));
      assertThat(
              pool.table.sets().stream().flatMap(set -> pool.zonesOf(set, 0).entrySet().stream()))
          .as("%s", zones)
          .allMatch(zone -> zone.getCount() <= 2);
      ShardTable founded = ShardPlanner.founding(ZonedPool.SHARDS, pool.members, 1);
      assertThat(founded.sets().stream().flatMap(set -> pool.zonesOf(set, 0).entrySet().stream()))
          .as("%s, founded at once", zones)
          .allMatch(zone -> zone.getCount() <= 2);
    }
  }
}
