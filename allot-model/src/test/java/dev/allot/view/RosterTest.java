package dev.allot.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.Member.State;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aRosterMadeStepByStepIsTheOneMadeAtOnce() {
    List<PeerId> ids = random.longs(40).mapToObj(PeerId::new).toList();
    TreeMap<PeerId, Member> expected = new TreeMap<>();
    Roster roster = Roster.EMPTY;

    for (int step = 0; step < 500; step++) {
      List<PeerId> removed = some(ids);
      List<Member> changed = some(ids).stream().map(this::inAnyState).toList();
      removed.forEach(expected::remove);
      changed.forEach(member -> expected.put(member.id(), member));
      roster = roster.with(changed, removed);

      Roster atOnce = Roster.EMPTY.with(expected.values(), List.of());
      assertThat(roster.all()).isEqualTo(new ArrayList<>(expected.values()));
      for (PeerId id : ids) {
        assertThat(roster.get(id)).isEqualTo(expected.get(id));
        assertThat(roster.neighbours(id))
            .isEqualTo(atOnce.neighbours(id))
            .noneMatch(neighbour -> neighbour.state() == State.SUSPECT);
      }
    }
  }

  private List<PeerId> some(List<PeerId> ids) {
    int oneIn = random.nextInt(1, 20);
    return ids.stream().filter(_ -> random.nextInt(oneIn) == 0).toList();
  }

  private Member inAnyState(PeerId id) {
    State state = random.nextInt(3) == 0 ? State.SUSPECT : State.UP;
    return new Member(id, new Address("h" + id, 7400), id.bits(), 8, List.of(), "", state);
  }
}
