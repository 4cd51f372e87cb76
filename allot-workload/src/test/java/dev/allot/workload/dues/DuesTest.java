package dev.allot.workload.dues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.format.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DuesTest {
  private static final double GRAIN = 0.02;
  private static final List<String> LEAVES = List.of("a/x", "a/y", "a/z", "b/x", "b/y", "c");
  private static final List<String> LABELS = List.of("p", "q", "r");

  private static Dues duesOf(Layout layout) {
    LivePool pool = layout.livePool();
    pool.advanceTo(0);
    return pool.dues();
  }

  private static double[] backloggedDues(String file, String... lanes) {
    Layout layout =
        Layout.withoutFaults(
            WorkloadFile.read(Path.of("../workloads/real-pools", file + ".json")), List.of());
    double[] demand = new double[layout.kinds.size()];
    Arrays.setAll(
        demand,
        kind ->
            List.of(lanes).contains(layout.tree.path(layout.kinds.get(kind).lane())) ? 1000 : 0);
    double[] due = duesOf(layout).of(demand);
    return Stream.of(lanes).mapToDouble(lane -> due[layout.tree.numberOf(lane)]).toArray();
  }

  @Test
  void lanesThatQueueForScarcePeersDoNotDisturbTheOthers() {
    assertThat(backloggedDues("gpu-only", "train", "eval", "etl", "ci"))
        .containsExactly(new double[] {24, 8, 64, 64}, within(1e-6));
    assertThat(backloggedDues("plain-skew", "sim", "render", "etl", "ci"))
        .containsExactly(new double[] {48, 16, 48, 48}, within(1e-6));
    assertThat(backloggedDues("caps", "g/x", "g/y", "z"))
        .containsExactly(new double[] {45, 15, 100}, within(1e-6));
  }

  @Test
  void agreesWithHandingOutSlotsGrainByGrain() {
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Layout layout = Layout.withoutFaults(draw(random), List.of());
      double[] demand = random.doubles(layout.kinds.size()).map(x -> 30 * x * x).toArray();
      double[] due = duesOf(layout).of(demand);

      assertThat(LEAVES.stream().mapToDouble(leaf -> due[layout.tree.numberOf(leaf)]).toArray())
          .as("seed %s", seed)
          .containsExactly(new Twin(layout, demand).dues(), within(6 * GRAIN));
    }
  }

  private static Workload draw(SplittableRandom random) {
    List<String> pool = new ArrayList<>();
    for (String label : LABELS) {
      pool.add(
          "{'peers': 1, 'slots': %d, 'labels': ['%s', '%s']}"
              .formatted(random.nextInt(2, 12), label, LABELS.get(random.nextInt(3))));
    }
    List<String> streams = new ArrayList<>();
    for (int i = 0; i < LEAVES.size() + 2; i++) {
      streams.add(
          "{'lane': '%s', 'needs': [%s], 'arrival': {'per_s': 1}, 'duration_ms': {'fixed': 1}}"
              .formatted(
                  LEAVES.get(i < LEAVES.size() ? i : random.nextInt(LEAVES.size())),
                  random.nextInt(4) == 0 ? "" : "'" + LABELS.get(random.nextInt(3)) + "'"));
    }
    String lanes =
        Stream.concat(Stream.of("a", "b"), LEAVES.stream())
            .map(path -> "'%s': %d".formatted(path, random.nextInt(1, 4)))
            .collect(Collectors.joining(","));
    return WorkloadFile.parse(
        "{'run_s': 1, 'pool': %s, 'lanes': {%s}, 'caps': {'a': %d, 'b/x': %d}, 'streams': %s}"
            .formatted(pool, lanes, random.nextInt(2, 20), random.nextInt(1, 6), streams)
            .replace('\'', '"'));
  }

  /** Gives each grain down the tree to the child that has least, moving others' to make room. */
  private static final class Twin {
    final Layout layout;
    final double[] demand;
    final int[][] placed;
    final Map<String, Integer> grains = new HashMap<>();

    Twin(Layout layout, double[] demand) {
      this.layout = layout;
      this.demand = demand;
      placed = new int[demand.length][layout.workload.pool().size()];
    }

    double[] dues() {
      boolean given = true;
      while (given) {
        given = give("");
      }
      return LEAVES.stream().mapToDouble(leaf -> GRAIN * has(leaf)).toArray();
    }

    int has(String path) {
      return grains.getOrDefault(path, 0);
    }

    boolean give(String path) {
      Map<String, Double> weights = layout.workload.lanes();
      boolean given =
          GRAIN * (has(path) + 0.5) < layout.workload.caps().getOrDefault(path, Integer.MAX_VALUE)
              && (LEAVES.contains(path)
                  ? grow(layout.tree.numberOf(path), new BitSet())
                  : weights.keySet().stream()
                      .filter(child -> LanePaths.parent(child).equals(path))
                      .sorted(Comparator.comparingDouble(child -> has(child) / weights.get(child)))
                      .anyMatch(this::give));
      grains.merge(path, given ? 1 : 0, Integer::sum);
      return given;
    }

    boolean grow(int lane, BitSet tried) {
      return Arrays.stream(layout.kindsOf(lane))
          .anyMatch(
              kind ->
                  GRAIN * (IntStream.of(placed[kind]).sum() + 1) <= demand[kind]
                      && place(kind, tried));
    }

    boolean place(int kind, BitSet tried) {
      for (int peer = 0; peer < placed[kind].length; peer++) {
        Group group = layout.workload.pool().get(peer);
        if (!tried.get(peer) && layout.kinds.get(kind).needs().fit(group)) {
          tried.set(peer);
          if (makeRoom(peer, group, tried)) {
            placed[kind][peer]++;
            return true;
          }
        }
      }
      return false;
    }

    /** A grain may move to another peer, or give way to another kind of its own lane. */
    boolean makeRoom(int peer, Group group, BitSet tried) {
      if (GRAIN * (Stream.of(placed).mapToInt(kind -> kind[peer]).sum() + 0.5) < group.slots()) {
        return true;
      }
      for (int kind = 0; kind < placed.length; kind++) {
        if (placed[kind][peer] > 0
            && (place(kind, tried) || grow(layout.kinds.get(kind).lane(), tried))) {
          placed[kind][peer]--;
          return true;
        }
      }
      return false;
    }
  }

  @Test
  void lanesThatShareDevicesAreDueEqualSlotsUntilTheDevicesRunOut() {
    String json =
        """
        {"run_s": 1, "pool": [{"peers": 3, "slots": 16, "devices": {"gpu": 5}}], "lanes": {"a": 1, "b": 1, "c": 1},
         "streams": [
           {"lane": "a", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}, "devices": {"gpu": 1}},
           {"lane": "b", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}, "devices": {"gpu": 1}, "slots": 2},
           {"lane": "c", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}}]}
        """;
    Layout layout = Layout.withoutFaults(WorkloadFile.parse(json), List.of());

    assertThat(duesOf(layout).of(new double[] {99, 99, 99}))
        .containsExactly(new double[] {48, 10, 10, 28}, within(1e-6));
  }
}
