package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few machines are short of CPU, while the others are not. */
@Tag("sweep")
class StarvedMachineStoriesTest {
  private static final int STALL_MS = 1_000;

  /** Four seeds, so that no shift of one makes it pass. A healthy pool makes no view at all. */
  @Test
  @ExpectedToFail(
      value = "N52: each long stall is taken for a failure anew",
      withExceptions = AssertionError.class)
  void peersThatKeepStallingCauseFewViews() {
    for (long seed = 1; seed <= 4; seed++) {
      World world = new World(seed);
      Stage stage = new Stage(world, 8, Map.of("a", lane(1)), _ -> {}, peers(5, 4));
      stage.submit(1_000, sleep("a", 2_000));
      long before = stage.view().epoch();
      RandomGenerator random = world.forkRandom();
      world.machines().stream().skip(3).forEach(machine -> stall(world, machine, random));
      world.runForMs(70_000);

      assertThat(stage.view().epoch() - before).isLessThan(15);
    }
  }

  private static void stall(World world, Machine machine, RandomGenerator random) {
    long stallMs = 1 + (long) (STALL_MS * random.nextExponential());
    long awakeMs = 1 + (long) (STALL_MS * random.nextExponential());
    machine.pause();
    world.afterMs(stallMs, machine::resume);
    world.afterMs(stallMs + awakeMs, () -> stall(world, machine, random));
  }

  @Test
  void aWorkerWhoseLaunchesTakeSecondsIsSparedWhileOthersIdle() {
    Stage stage = new Stage(4, Map.of("a", lane(1)), peers(3, 0), peers(10, 4).asWorkerOnly());
    Machine slow = stage.pool.host(3).machine();
    slow.commands().launchDelayMicros = 5_000_000;
    for (int i = 0; i < 600; i++) {
      stage.submit(1, TaskRequest.builder("a").command(List.of("sleep", "1")).build());
      stage.world.runForMs(200);
    }

    assertThat(stage.runs(run -> run.machine().equals(slow))).hasSizeLessThan(20);
  }
}
