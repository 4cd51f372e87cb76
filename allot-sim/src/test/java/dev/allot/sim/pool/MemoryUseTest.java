package dev.allot.sim.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Environment;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.peer.Peer;
import dev.allot.spec.TaskSpec;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.worker.MemoryCeiling;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays a worker whose peer has 1,000 MB. Each task grows from 100 to 900 MB in 8 s. */
class MemoryUseTest {
  private static final PeerId PEER = new PeerId(1);
  private static final TaskRequest FIRST = TaskRequest.sleep("a", "first", 8000);
  private static final TaskRequest SECOND = TaskRequest.sleep("a", "second", 8000);

  private final World world = new World(1);
  private final List<String> excesses = new ArrayList<>();
  private final List<Environment> started = new ArrayList<>();

  private static void start(Environment worker, String id, TaskRequest request) {
    worker.trace().runStarted(PEER, TaskSpec.of(request), launch(id, request));
  }

  private static Runner.Launch launch(String id, TaskRequest request) {
    return Runner.Launch.of(id, 0, 1, TaskSpec.of(request), 1, Map.of(), 0, null, 900);
  }

  private Environment suspendFirstForSecondAfterMs(long ms) {
    SimulatedPool pool = new SimulatedPool(world);
    MemoryUse.install(pool, _ -> new MemoryUse.Profile(100, 900, 8000), excesses::add);
    Machine machine = pool.add(new Workload.Group(1, 1, List.of(), "", 1000L, 0)).machine();
    machine.start(
        environment -> {
          started.add(environment);
          return new Peer(
              new PeerConfig(machine.address(), List.of(machine.address()), 1, List.of(), ""),
              environment);
        });
    Environment worker = started.getFirst();
    start(worker, "1", FIRST);
    world.runForMs(ms);
    worker.trace().runSuspended(PEER, "1", 1);
    start(worker, "2", SECOND);
    return worker;
  }

  @Test
  void aSuspendedRunKeepsItsMemoryAndDoesNotGrow() {
    Environment worker = suspendFirstForSecondAfterMs(2000);
    world.runForMs(6000);

    assertThat(worker.runner().memoryOfSleepMb(launch("1", FIRST))).isEqualTo(300);
    assertThat(worker.runner().memoryOfSleepMb(launch("2", SECOND))).isEqualTo(700);
    worker.trace().runEnded(PEER, "2", 1, true);
    assertThat(excesses).isEmpty();
  }

  @Test
  void aCeilingStopsARunsGrowthButTakesNothingAway() {
    Environment worker = suspendFirstForSecondAfterMs(2000);
    worker.trace().observe(PEER, new MemoryCeiling("1", 1, 100));
    worker.trace().observe(PEER, new MemoryCeiling("2", 1, 701));
    world.runForMs(8000);
    worker.trace().runEnded(PEER, "2", 1, true);

    assertThat(excesses).singleElement().asString().endsWith("its 2 runs use 1001");
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void aCommandHoldsNothingUntilItHasBegun(long ceilingAfterMs, int excessCount) {
    Environment worker = suspendFirstForSecondAfterMs(0);
    world.runForMs(8000);
    TaskRequest command = TaskRequest.builder("a").command(List.of("sleep", "9")).build();
    start(worker, "3", command);
    Runner.Run run = worker.runner().start(launch("3", command), _ -> {});
    world.runForMs(ceilingAfterMs);
    run.setMemoryCeilingMb(0);
    worker.trace().observe(PEER, new MemoryCeiling("3", 1, 0));
    world.runForMs(100);
    worker.trace().runEnded(PEER, "3", 1, true);

    assertThat(run.memoryMb()).isEqualTo(100L * excessCount);
    assertThat(excesses).hasSize(excessCount);
  }

  @Test
  void aRunThatGrowsIntoASuspendedOneIsReported() {
    Environment worker = suspendFirstForSecondAfterMs(2000);
    world.runForMs(8000);
    worker.trace().runEnded(PEER, "2", 1, false);

    assertThat(excesses)
        .singleElement()
        .asString()
        .endsWith("has 1000 MB, and its 2 runs use 1200");
  }
}
