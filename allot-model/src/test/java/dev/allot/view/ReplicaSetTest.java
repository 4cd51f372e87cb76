package dev.allot.view;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
  private static final long DISK = 7;
  private static final long NEW_DISK = 8;
  private static final Address FIRST = new Address("first", 7400);
  private static final Address SECOND = new Address("second", 7400);

  private final ReplicaSet set =
      ReplicaSet.founding(1, List.of(new Seat(member(DISK, FIRST, "a"), true)));

  @Test
  void aNewDiskStandsForNoneThatHasBeenSeenElsewhere() {
    ReplicaSet replaced = joined(set, member(NEW_DISK, FIRST, "a"));
    ReplicaSet moved = joined(replaced, member(DISK, SECOND, "a"), member(NEW_DISK, FIRST, "a"));

    assertThat(replacement(replaced)).isEqualTo(NEW_DISK);
    assertThat(replacement(moved)).isZero();
    assertThat(replacement(joined(moved, member(NEW_DISK, FIRST, "a")))).isZero();
    assertThat(replacement(joined(moved, member(NEW_DISK, SECOND, "a")))).isEqualTo(NEW_DISK);
  }

  @Test
  void aNewDiskStandsForNoneThatHasComeBackInItsPlace() {
    ReplicaSet replaced = joined(set, member(NEW_DISK, FIRST, "a"));

    assertThat(replacement(joined(replaced, member(DISK, FIRST, "a")))).isZero();
  }

  @Test
  void aNewDiskStandsForNoneOfAnotherHost() {
    assertThat(replacement(joined(set, member(NEW_DISK, FIRST, "b")))).isZero();
  }

  @Test
  void aNewDiskStandsOnlyForOneThatWasLastSeenInItsLocation() {
    ReplicaSet carried = joined(set, member(DISK, FIRST, "a", 2));

    assertThat(replacement(joined(set, member(NEW_DISK, FIRST, "a", 2)))).isZero();
    assertThat(replacement(joined(carried, member(NEW_DISK, FIRST, "a", 1)))).isZero();
    assertThat(replacement(joined(carried, member(NEW_DISK, FIRST, "a", 2)))).isEqualTo(NEW_DISK);
  }

  @Test
  void aSeatOfAnEarlierReleaseGoesByItsAddressAlone() {
    Seat seat = new Seat(new PeerId(DISK), DISK, FIRST, true, 0, null, 0);
    ReplicaSet stored = ReplicaSet.founding(1, List.of(seat));

    assertThat(replacement(joined(stored, member(NEW_DISK, FIRST, "b")))).isEqualTo(NEW_DISK);
  }

  private static ReplicaSet joined(ReplicaSet set, Member... members) {
    return set.withReplacements(
        Stream.of(members).collect(toMap(Member::disk, member -> member)),
        Stream.of(members).filter(Member::newDisk).collect(toMap(Member::address, each -> each)));
  }

  private static Member member(long disk, Address address, String host) {
    return member(disk, address, host, 1);
  }

  private static Member member(long disk, Address address, String host, long location) {
    return new Member(
        new PeerId(disk),
        address,
        disk,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        host,
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        disk == NEW_DISK,
        location);
  }

  private static long replacement(ReplicaSet set) {
    return set.seats().getFirst().replacement();
  }
}
