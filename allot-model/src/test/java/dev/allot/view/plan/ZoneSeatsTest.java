package dev.allot.view.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.view.Member;
import dev.allot.view.Zones;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneSeatsTest {
  @ParameterizedTest
  @CsvSource({
    "a=2 b=2 c=2, 122",
    "a=50 b=50 c=50, 122",
    "a=100 b=100 c=2, 122",
    "a=5 b=5, 22",
    "a=2 b=2 c=1, 112",
    "a=3 b=3 c=3 d=3, 1111",
    "a/1=2 a/2=2 b/1=2 b/2=2 c/1=1 c/2=1, 122",
    "a/1=2 a/2=2 a/3=2 a/4=9 b/1=2 b/2=2, 22",
    "x/a=4 x/b=4 x/c=4, 122"
  })
  void seatsSpreadOverTheOuterZones(String zones, String shape) {
    assertShape(new ZonedPool(zones), shape);
  }

  @Test
  void andThenOverTheRacksWithinThem() {
    ZonedPool pool = new ZonedPool("a/1=20 a/2=2 b/1=9 b/2=9 c/1=2 c/2=30");

    assertThat(pool.table.sets()).allMatch(set -> pool.zonesOf(set, 1).elementSet().size() == 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a=2 b=2 c=2", "a=50 b=50 c=50"})
  void aLostZoneLeavesFourSeatsAtOnceAndBringsTheFifthBack(String zones) {
    ZonedPool pool = new ZonedPool(zones);

    pool.mark(peer -> peer.zone().equals("a"), Member.State.SUSPECT);
    pool.step();
    assertShape(pool, "22");

    pool.mark(_ -> true, Member.State.UP);
    pool.settle();
    assertShape(pool, "122");
  }

  @Test
  void oneSuspectOfSixCostsNoSeat() {
    ZonedPool pool = new ZonedPool("a=2 b=2 c=2");

    pool.mark(pool.members.getFirst()::equals, Member.State.SUSPECT);
    pool.step();

    assertShape(pool, "122");
  }

  @Test
  void aZoneMayBeTypedLoosely() {
    assertThat(Zones.tidy("/east / rack 4/")).isEqualTo("east/rack 4");
  }

  private static void assertShape(ZonedPool pool, String shape) {
    int level = Zones.partingLevel(pool.members);
    assertThat(
            pool.table.sets().stream()
                .map(
                    set ->
                        pool.zonesOf(set, level).entrySet().stream()
                            .map(zone -> "" + zone.getCount())
                            .sorted()
                            .collect(Collectors.joining())))
        .containsOnly(shape);
  }
}
