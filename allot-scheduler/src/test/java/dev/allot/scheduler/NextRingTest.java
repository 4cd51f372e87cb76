package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.task.Shape;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @Test
  void shapesFitARingThatFollowsViewsAsTheyFitANewOne() {
    List<Member> fleet = new ArrayList<>(SchedulerRig.peers(200, 4));
    List<Shape> shapes = List.of(Shape.PLAIN, ofSlots(3), ofSlots(5));
    SplittableRandom random = new SplittableRandom(1);
    Ring followed = new Ring();
    for (int view = 0; view < 300; view++) {
      for (int changes = random.nextInt(12); changes > 0; changes--) {
        int index = random.nextInt(fleet.size());
        Member old = fleet.get(index);
        fleet.set(
            index,
            new Member(
                old.id(),
                old.address(),
                old.disk(),
                random.nextInt(9),
                List.of(),
                "",
                old.state()));
      }
      fleet.set(view % 200, fleet.get(view % 200).planning(PlannedStop.none(view)));
      followed = followed.next(Roster.EMPTY.with(fleet, List.of()), List.of());
      for (Shape shape : shapes) {
        if (random.nextInt(1 + 3 * shapes.indexOf(shape)) == 0) {
          assertThat(followed.fit(shape)).isEqualTo(Ring.of(fleet).fit(shape));
        }
      }
    }
  }

  private static Shape ofSlots(int width) {
    return new Shape(width, List.of(), 0, false, Map.of(), null);
  }

  private static List<Member> peersOfKeys(Ring ring) {
    return LongStream.range(0, 500).mapToObj(key -> ring.at(ring.after(100 * key))).toList();
  }
}
