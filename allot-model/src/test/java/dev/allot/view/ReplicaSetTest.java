package dev.allot.view;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
  private static final long DISK = 7;
  private static final long NEW_DISK = 8;
  private static final Address ADDRESS = new Address("host", 7400);
  private static final NodeId FIRST = new NodeId(1);
  private static final NodeId SECOND = new NodeId(2);

  private final ReplicaSet set =
      ReplicaSet.founding(1, List.of(new Seat(member(DISK, FIRST), true)));

  @Test
  void aNewDiskStandsForNoneThatHasBeenSeenElsewhere() {
    ReplicaSet replaced = joined(set, member(NEW_DISK, FIRST));
    ReplicaSet moved = joined(replaced, member(DISK, SECOND), member(NEW_DISK, FIRST));

    assertThat(replacement(replaced)).isEqualTo(NEW_DISK);
    assertThat(replacement(moved)).isZero();
    assertThat(replacement(joined(moved, member(NEW_DISK, FIRST)))).isZero();
    assertThat(replacement(joined(moved, member(NEW_DISK, SECOND)))).isEqualTo(NEW_DISK);
  }

  @Test
  void aDiskThatHasComeBackIsNeitherReplacedNorForgotten() {
    ReplicaSet lost = joined(set, member(NEW_DISK, FIRST)).forgetting(DISK);

    assertThat(lost.seats().getFirst().forgotten()).isTrue();
    assertThat(joined(lost, member(DISK, FIRST))).isEqualTo(set);
  }

  @Test
  void aNewDiskStandsForNoneOfAnotherNodeThoughItHasItsAddressAndHostName() {
    assertThat(replacement(joined(set, member(NEW_DISK, SECOND)))).isZero();
  }

  @Test
  void norForASeatOfAnEarlierRelease() {
    Seat seat = new Seat(new PeerId(DISK), DISK, ADDRESS, true, 0, null, 0, null, false);
    ReplicaSet stored = ReplicaSet.founding(1, List.of(seat));

    assertThat(replacement(joined(stored, member(NEW_DISK, FIRST)))).isZero();
  }

  private static ReplicaSet joined(ReplicaSet set, Member... members) {
    return set.withReplacements(
        Stream.of(members).collect(toMap(Member::disk, member -> member)),
        Stream.of(members).filter(Member::newDisk).collect(toMap(Member::node, each -> each)));
  }

  private static Member member(long disk, NodeId node) {
    return new Member(
        new PeerId(disk),
        ADDRESS,
        disk,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        "host",
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        disk == NEW_DISK,
        0,
        node,
        false);
  }

  private static long replacement(ReplicaSet set) {
    return set.seats().getFirst().replacement();
  }
}
