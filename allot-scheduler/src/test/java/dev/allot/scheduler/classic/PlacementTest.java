package dev.allot.scheduler.classic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lane {@code a} has a backlog here, and lane {@code b} has one at another owner. */
class PlacementTest {
  private static final int SLOTS = 8;
  private static final Member PLAIN = peer(1);
  private static final Member LABELLED = peer(2, "ssd");

  @ParameterizedTest
  @CsvSource({"4, true", "8, false"})
  void aLaneTakesAPeerThatIsDueToOthersOnlyWhileItIsUnderItsDue(float serving, boolean intrudes) {
    SchedulerRig rig =
        new SchedulerRig(
            Map.of("a", Lanes.Node.of(1), "b", Lanes.Node.of(3)), List.of(PLAIN, LABELLED));
    SchedulerRig.Team a = rig.new Team("a");
    Shape ssd = new Shape(1, List.of("ssd"), 0, false, Map.of(), null);
    List<ShapeDemand> needs = List.of(new ShapeDemand(ssd, 100, SLOTS));
    backlog(rig, a, serving, load(rig.new Team("b").lane, SLOTS, needs, List.of()));

    for (int round = 0, refused = 0; round < 4; round++) {
      rig.round();
      while (refused < rig.grants.size()) {
        a.refuse(rig.grants.get(refused++), Obstacle.SLOTS);
      }
    }

    assertThat(rig.grants).anyMatch(grant -> grant.worker().equals(PLAIN.id()));
    assertThat(rig.grants.stream().anyMatch(grant -> grant.worker().equals(LABELLED.id())))
        .isEqualTo(intrudes);
  }

  /** A cap makes a lane's tasks such that a lender cannot squeeze them. */
  @ParameterizedTest
  @CsvSource({"100, false", ", true"})
  void aTaskThatCannotBeSqueezedOvertakesNoOfferThatHasGoneOn(Integer cap, boolean overtakes) {
    Lanes.Node lane = new Lanes.Node(1, cap, null, null, null);
    SchedulerRig rig = new SchedulerRig(Map.of("a", lane, "b", Lanes.Node.of(1)), List.of(PLAIN));
    LanePartLoad.Want earlier = new LanePartLoad.Want(-50_000, 1, null);
    backlog(
        rig, rig.new Team("a"), 0, load(rig.new Team("b").lane, 7, List.of(), List.of(earlier)));

    rig.round(new Offer(PLAIN.id(), 1, 1, true, Long.MAX_VALUE, SLOTS, Map.of(), 0, null));

    assertThat(rig.passed).isEqualTo(1);
    assertThat(!rig.grants.isEmpty()).isEqualTo(overtakes);
  }

  private static void backlog(
      SchedulerRig rig, SchedulerRig.Team team, float serving, LanePartLoad other) {
    rig.hasOtherOwners = true;
    team.add(100, "k");
    LanePartLoad own = load(team.lane, serving, List.of(), List.of());
    rig.scheduler.hear(Map.of(0, List.of(own), 1, List.of(other)), List.of());
  }

  private static LanePartLoad load(
      int lane, float serving, List<ShapeDemand> special, List<LanePartLoad.Want> wants) {
    return SchedulerRig.load(lane, serving, 0, 100, special, wants, null);
  }

  private static Member peer(int id, String... labels) {
    return new Member(
        new PeerId(id), new Address("m" + id, 1), id, SLOTS, List.of(labels), "", Member.State.UP);
  }
}
