package dev.allot.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class NextRosterTest {
  private static final int PLACES = 12;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Member> members = new TreeMap<>();

  @Test
  void aRosterThatIsCarriedForwardAnswersAsAWalkOverItsMembersDoes() {
    List<Roster> past = new ArrayList<>(List.of(Roster.EMPTY));
    for (int view = 0; view < 300; view++) {
      Roster roster = next(past.getLast());
      assertThat(roster.all()).isEqualTo(select(_ -> true));
      assertThat(roster.suspects()).isEqualTo(select(peer -> !peer.sound()));
      assertThat(roster.trusted()).isEqualTo(select(Member::sound).size());
      assertThat(roster.slots()).isEqualTo(roster.all().stream().mapToInt(Member::slots).sum());
      int place = random.nextInt(PLACES);
      assertThat(roster.at(address(place)))
          .isEqualTo(select(peer -> peer.address().equals(address(place))));
      assertThat(roster.onDisk(place))
          .isEqualTo(select(peer -> peer.disk() == place).stream().findFirst().orElse(null));

      Roster earlier = past.get(random.nextInt(past.size()));
      List<Member> replayed = new ArrayList<>(earlier.all());
      Roster.Change change = roster.since(earlier);
      change.before().forEach(replayed::remove);
      replayed.addAll(change.after());
      assertThat(replayed).containsExactlyInAnyOrderElementsOf(roster.all());
      assertThat(roster.since(past.getLast()).before()).hasSizeLessThan(6);
      past.add(roster);
    }
  }

  private Roster next(Roster last) {
    List<Member> changed = new ArrayList<>();
    List<PeerId> removed = new ArrayList<>();
    for (long id : random.longs(random.nextInt(6), -20, 20).distinct().toArray()) {
      if (random.nextInt(3) == 0) {
        removed.add(new PeerId(id));
        members.remove(id);
      } else {
        changed.add(
            new Member(
                new PeerId(id),
                address(random.nextInt(PLACES)),
                random.nextInt(PLACES),
                random.nextInt(9),
                List.of(),
                "",
                random.nextBoolean() ? Member.State.UP : Member.State.SUSPECT));
        members.put(id, changed.getLast());
      }
    }
    return last.with(changed, removed);
  }

  private static Address address(int place) {
    return new Address("host" + place, 7000);
  }

  private List<Member> select(Predicate<Member> test) {
    return members.values().stream().filter(test).toList();
  }
}
