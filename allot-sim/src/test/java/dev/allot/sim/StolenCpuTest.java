package dev.allot.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.workload.format.WorkloadFile;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trickles on a full pool, some of whose owners lose most of their CPU to their hosts. */
class StolenCpuTest {
  private static final String TRICKLE =
      """
      {"lane": "t%d", "arrival": {"per_s": 20}, "duration_ms": {"log_uniform": [20, 200]},
       "watch_wait": true}
      """;

  private static final String WORKLOAD =
      """
      {"seed": 1, "run_s": 40, "warmup_s": 10, "pool": [{"peers": 6, "slots": 32}],
       "lanes": {"b0": 1, "b1": 1, "t0": 1, "t1": 1, "t2": 1, "t3": 1, "t4": 1, "t5": 1},
       "streams": [
         {"lane": "b0", "arrival": {"outstanding": 300}, "duration_ms": {"log_uniform": [50, 30000]}},
         {"lane": "b1", "arrival": {"outstanding": 300}, "duration_ms": {"log_uniform": [50, 30000]}},
         %s]}
      """
          .formatted(
              IntStream.range(0, 6).mapToObj(TRICKLE::formatted).collect(Collectors.joining(",")));

  @ParameterizedTest
  @CsvSource({"1, 50", "1, 80", "2, 30", "2, 80"})
  @Tag("sweep")
  void aTrickleWaitsForTheStallsButIsNotPaced(int machines, int stallMs) {
    Simulation simulation = new Simulation(WorkloadFile.parse(WORKLOAD));
    simulation.world().watch(new Thief(simulation.world(), machines, 1000L * stallMs));

    assertThat(simulation.run(_ -> {}).figures().startWaitMaxMs()).isLessThan(6.0 * stallMs);
  }

  /** Takes five parts in seven of the first machines' time. */
  private static final class Thief implements Observer {
    private final World world;
    private final long[] nextAtMicros;
    private final long stallMicros;

    Thief(World world, int machines, long stallMicros) {
      this.world = world;
      this.stallMicros = stallMicros;
      nextAtMicros = new long[machines];
    }

    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      if (from.index() < nextAtMicros.length && world.nowMicros() >= nextAtMicros[from.index()]) {
        nextAtMicros[from.index()] = world.nowMicros() + stallMicros * 7 / 5;
        from.occupyMicros(stallMicros);
      }
    }
  }
}
