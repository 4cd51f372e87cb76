package dev.allot.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Lanes;
import dev.allot.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LaneTreeTest {
  private static Lanes.Node leaf(double weight) {
    return Lanes.Node.of(weight);
  }

  private static Lanes.Node group(Map<String, Lanes.Node> children) {
    return Lanes.Node.group(1, children);
  }

  @Test
  void aNameThatIsListedAgainIsANewLane() {
    Lanes both = new Lanes(Map.of("a", group(Map.of("x", leaf(1))), "b", leaf(2)));
    LaneTree first = LaneTree.of(both, 64);
    LaneTree without = first.edit(new Lanes(Map.of("b", leaf(2))), 64);
    LaneTree back = without.edit(both, 64);
    Lane old = first.open("a/x");

    assertThat(without.open("a/x")).isNull();
    assertThat(without.leavesWithin("a")).map(Lane::id).containsExactly(old.id());
    assertThat(back.leavesWithin("a")).map(Lane::serial).containsExactly(5L);
    assertThat(back.get(old.id()).path()).isEqualTo("a~3/x");
    assertThat(back.passedOn("a/x")).isTrue();
    assertThat(back.open("b")).isEqualTo(first.open("b"));
  }

  @Test
  void idsAreUsedAgainAndSerialsNever() {
    LaneTree tree = LaneTree.of(new Lanes(Map.of("n0", leaf(1))), 8);
    for (int n = 1; n <= 70_000; n++) {
      int old = tree.open("n" + (n - 1)).id();
      tree = tree.edit(new Lanes(Map.of("n" + n, leaf(1))), 8);
      tree = tree.with(new LaneTree.Change(List.of(), List.of(old)));
    }
    LaneTree stored = Codec.PLAIN.decode(Codec.PLAIN.encode(tree), LaneTree.class);

    assertThat(stored.size()).isEqualTo(3);
    assertThat(stored.all()).map(Lane::serial).containsExactly(0L, 70_001L);
  }

  @Test
  void theNearestAccountAndTimeLimitCount() {
    Map<String, Lanes.Node> under =
        Map.of("x", leaf(1), "y", leaf(1).withAccount("y").withTimeLimit("1h30m"));
    Lanes lanes =
        new Lanes(Map.of("a", group(under).withAccount("team").withTimeLimit("2m"), "b", leaf(1)));
    LaneTree tree = LaneTree.of(lanes, 8);

    assertThat(Stream.of("a/x", "a/y", "b").map(path -> tree.open(path).id()))
        .map(id -> tree.accountOf(id) + " " + tree.timeLimitMsOf(id))
        .containsExactly("team 120000", "y 5400000", "null null");
    assertThat(tree.toLanes()).isEqualTo(lanes);
  }

  /** The expected lines are what 0.3.0 makes of these files. */
  @Test
  void aStoredDecreeHasTheOutcomeThatItAlwaysHad() {
    Lanes.Node held = new Lanes.Node(0.1, null, true, 3, null);
    LaneTree tree = LaneTree.of(sorted(Map.of("a", held, "b", leaf(0.7), "c", leaf(0.2))), 8);
    for (Lanes lanes :
        List.of(
            sorted(Map.of("b", group(Map.of("x", leaf(1))), "d", leaf(0.3))),
            sorted(Map.of("c", leaf(3), "d", leaf(0.3), "e", leaf(1.1))))) {
      tree = tree.with(tree.changeOfStoredDecree(lanes, 8));
    }

    assertThat(tree.all())
        .noneMatch(Lane::paused)
        .map(lane -> lane.path() + " " + lane.parent() + " " + lane.shards() + " " + lane.open())
        .containsExactly(
            " 0 [] true",
            "a 0 [4, 5, 6] false",
            "b 4 [0, 1, 2, 3] false",
            "c 0 [4, 5, 6, 7] true",
            "b 0 [] false",
            "b/x 4 [0, 1, 2, 3] false",
            "d 0 [4, 5, 6, 7] true",
            "e 0 [0, 1, 2, 3] true");
  }

  private static Lanes sorted(Map<String, Lanes.Node> nodes) {
    return new Lanes(new TreeMap<>(nodes));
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
  void aLaneIsNeverSlowedIfItOrAnyGroupAboveItSaysSo() {
    Lanes.Node steady = group(Map.of("x", leaf(1))).withSuspend(false);
    Lanes lanes = new Lanes(Map.of("a", steady, "b", leaf(1)));
    LaneTree tree = Codec.PLAIN.decode(Codec.PLAIN.encode(LaneTree.of(lanes, 64)), LaneTree.class);
    int x = tree.open("a/x").id();

    assertThat(tree.toLanes()).isEqualTo(lanes);
    assertThat(tree.slowable(x)).isFalse();
    assertThat(tree.slowable(tree.open("b").id())).isTrue();
    Lanes.Node overruled = steady.withChildren(Map.of("x", leaf(1).withSuspend(true)));
    assertThat(tree.edit(new Lanes(Map.of("a", overruled)), 64).slowable(x)).isFalse();
    assertThat(tree.edit(new Lanes(Map.of("a", steady.withSuspend(null))), 64).slowable(x))
        .isTrue();
  }

  @Test
  void absurdWeightsAreRefusedByPath() {
    for (double weight : new double[] {0, -1, 1e9, Double.NaN}) {
      Lanes lanes = new Lanes(Map.of("a", group(Map.of("x", leaf(weight)))));
      assertThatThrownBy(() -> LaneTree.validate(lanes))
          .hasMessageStartingWith("a/x: weight must be");
    }
  }

  @Test
  void aStoredSizeThatNoTreeCanHaveIsRefused() {
    var stored = new LaneTree.Stored(0, LaneTree.empty().all(), 200_000, 0, List.of());
    assertThatThrownBy(() -> new LaneTree(stored)).hasMessageContaining("200000 ids");
  }
}
