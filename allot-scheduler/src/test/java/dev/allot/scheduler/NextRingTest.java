package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.view.Member;
import dev.allot.view.Roster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NextRingTest {
  @Test
  void aRingThatFollowsViewsPlacesKeysAsANewOneDoes() {
    List<Member> fleet = SchedulerRig.peers(60, 4);
    SplittableRandom random = new SplittableRandom(1);
    Ring followed = new Ring();
    for (int view = 0; view < 50; view++) {
      List<Member> members = fleet.stream().filter(_ -> random.nextInt(5) > 0).toList();
      followed = followed.next(Roster.EMPTY.with(members, List.of()), List.of());
      for (Member peer : fleet) {
        int place = followed.placeOf(peer.id());
        assertThat(place < 0 ? null : followed.at(place))
            .isEqualTo(members.contains(peer) ? peer : null);
      }
      assertThat(followed.slots()).isEqualTo(4L * members.size());
      assertThat(peersOfKeys(followed)).isEqualTo(peersOfKeys(Ring.of(members)));
    }
  }

  private static List<Member> peersOfKeys(Ring ring) {
    return LongStream.range(0, 500).mapToObj(key -> ring.at(ring.after(100 * key))).toList();
  }
}
