package dev.allot.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Lanes;
import dev.allot.codec.Codec;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaneTreeTest {
  private static Lanes.Node leaf(double weight) {
    return Lanes.Node.of(weight);
  }

  private static Lanes.Node group(Map<String, Lanes.Node> children) {
    return Lanes.Node.group(1, children);
  }

  @Test
  void aLaneKeepsItsIdAndShardsThroughRemovalAndReturn() {
    LaneTree first = LaneTree.of(new Lanes(Map.of("a", leaf(1), "b", leaf(2))), 64);
    LaneTree without = first.edit(new Lanes(Map.of("b", leaf(2), "c", leaf(9))), 64);
    LaneTree back = without.edit(new Lanes(Map.of("a", leaf(1))), 64);

    assertThat(without.open("a")).isNull();
    assertThat(without.leavesWithin("a")).hasSize(1);
    assertThat(back.open("a")).isEqualTo(first.open("a"));
  }

  @Test
  void aLeafThatIsGivenChildrenDrainsUnderTheNewGroup() {
    LaneTree first = LaneTree.of(new Lanes(Map.of("a", leaf(1))), 64);
    LaneTree next = first.edit(new Lanes(Map.of("a", group(Map.of("x", leaf(1))))), 64);

    Lane old = next.get(first.open("a").id());
    assertThat(old.open()).isFalse();
    assertThat(old.shards()).isEqualTo(first.open("a").shards());
    assertThat(old.parent()).isEqualTo(next.open("a").id());
  }

  @Test
  void aTreeReadsBackAsItWasWrittenAndStored() {
    Lanes lanes =
        new Lanes(Map.of("a", group(Map.of("x", new Lanes.Node(0.5, 7, true, 9, null, 100L)))));
    LaneTree tree = LaneTree.of(lanes, 64);

    assertThat(tree.toLanes()).isEqualTo(lanes);
    assertThat(Codec.PLAIN.decode(Codec.PLAIN.encode(tree), LaneTree.class)).isEqualTo(tree);
  }

  @Test
  void absurdWeightsAreRefusedByPath() {
    for (double weight : new double[] {0, -1, 1e9, Double.NaN}) {
      Lanes lanes = new Lanes(Map.of("a", group(Map.of("x", leaf(weight)))));
      assertThatThrownBy(() -> LaneTree.validate(lanes))
          .hasMessageStartingWith("a/x: weight must be");
    }
  }
}
