package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers that keep losing their CPU for a moment, so that grants cross the shards' own starts. */
class StutteringPeersStoriesTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLaneThatAsksForExactlyItsSureShareIsNeverSlowed(long seed) {
    World world = new World(seed);
    Stage stage =
        new Stage(world, 8, Map.of("batch", lane(1), "web", lane(3)), _ -> {}, peers(3, 4));
    RandomGenerator random = world.forkRandom();
    world.machines().forEach(machine -> stutter(world, machine, random));
    stage.submit(random.nextInt(9, 13), sleep("batch", 60_000));
    world.runForMs(random.nextInt(300));

    List<String> web = stage.submit(9, sleep("web", 3_000));
    world.runForMs(10_000);

    assertThat(web).map(id -> resultOf(stage.task(id)).slowedMs()).containsOnly(0L);
  }

  /** Deciders move twice, and hear their shards one by one, while some runs are silent. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 29})
  @Tag("sweep")
  void aPeerThatIsSuspectedForAMomentMovesNoLanesShare(long seed) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, 10).forEach(team -> lanes.put("t" + team, lane(1)));
    World world = new World(seed);
    Stage stage = new Stage(world, 8, lanes, _ -> {}, peers(8, 30));
    RandomGenerator random = world.forkRandom();
    stage.submit(
        IntStream.range(0, 1_000)
            .mapToObj(i -> sleep("t" + i % 10, random.nextLong(120_000)).withKey("b" + i))
            .toList());
    world.runForMs(60_000);

    Machine owner = stage.replicas(1).getFirst().machine();
    owner.pause();
    world.afterMs(2_000, owner::resume);
    world.runForMs(30_000);

    assertThat(lanes.keySet())
        .allSatisfy(
            team -> assertThat(stage.slotsUsed(30_000, team)).isCloseTo(24, withinPercentage(5)));
  }

  @Test
  @Tag("sweep")
  void aLaneThatTurnsBusyIsNotRepaidAStallThatAllLanesHad() {
    Stage stage = new Stage(4, Map.of("busy", lane(1), "slow", lane(3)), peers(4, 40));
    RandomGenerator random = stage.world.forkRandom();
    List<TaskRequest> tasks = new ArrayList<>();
    // Slow disks put both lanes behind. Their tasks stay alike until those with a priority end.
    for (int i = 0; i < 2_400; i++) {
      String lane = i % 4 == 0 ? "busy" : "slow";
      tasks.add(
          i < 1600 ? sleep(lane, 500, 2, 1) : sleep(lane, random.nextLong(4_000, 6_000), 1, 1));
    }
    for (int i = 0; i < 2_000; i++) {
      tasks.add(sleep("busy", random.nextLong(2_500)));
      tasks.add(sleep("slow", random.nextLong(20_000)));
    }
    stage.submit(
        IntStream.range(0, tasks.size()).mapToObj(i -> tasks.get(i).withKey("b" + i)).toList());

    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(400));
    stage.world.runForMs(8_000);
    stage.world.machines().forEach(machine -> machine.disk().setSyncDelayMs(0));
    stage.world.runForMs(60_000);

    assertThat(stage.slotsUsed(30_000, "busy")).isCloseTo(40, withinPercentage(5));
  }

  private static void stutter(World world, Machine machine, RandomGenerator random) {
    for (long atMs = 0; atMs < 6_000; atMs += random.nextInt(1, 4)) {
      world.afterMs(atMs, machine::pause);
      atMs += random.nextInt(1, 150);
      world.afterMs(atMs, machine::resume);
    }
  }
}
