package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full pool of 5 peers loses one, which owned shards and held the others' free slots. */
class FailoverTest {
  private static final int PEERS = 5;
  private static final int SLOTS = 8;

  private final World world = new World(1);
  private final SimulatedPool pool = new SimulatedPool(world);
  private final int[] running = new int[PEERS];

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void theSurvivorsAreBusyAgainSoonAfterASilentDeath(int victim) {
    fillPool();
    world.runForMs(3000 + 100L * victim);

    pool.retire(pool.host(victim));
    world.runForMs(1700);

    assertThat(
            IntStream.range(0, PEERS)
                .filter(peer -> peer != victim)
                .map(peer -> running[peer])
                .sum())
        .isGreaterThan((PEERS - 1) * SLOTS * 9 / 10);
  }

  private void fillPool() {
    IntStream.range(0, PEERS).forEach(_ -> pool.add(new Workload.Group(1, SLOTS, List.of(), "")));
    pool.form(new Lanes(Map.of("bulk", Lanes.Node.of(1))), 16);
    world.runForMs(3000);
    world.watch(
        new Observer() {
          @Override
          public void runStarted(
              Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
            running[machine.index()]++;
          }

          @Override
          public void runEnded(
              Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
            running[machine.index()]--;
          }
        });
    List<TaskRequest> tasks =
        IntStream.range(0, 1000)
            .mapToObj(i -> TaskRequest.sleep("bulk", "k" + i, 200 + i % 100))
            .toList();
    pool.host(0)
        .<List<Submission>>call(
            (api, reply) -> api.submit(tasks, reply),
            Reply.of(
                _ -> {},
                error -> {
                  throw new AssertionError(error.message());
                }));
  }
}
