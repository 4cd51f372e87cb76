package dev.allot.sim.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.Simulation;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.nio.file.Path;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Workloads on which the judge finds a promise broken, with a test for each cause. Any change
 * reshuffles a run, so each test has several seeds. It ends at the first that shows the fault.
 */
class MissedSharesTest {
  private static final String OFF_ITS_DUE = "a lane is over 5% off its due";
  private static final String LONG_PAUSE = "a task was suspended for over 60 s";

  @Test
  @ExpectedToFail("K52: room for a wide task is gathered too slowly, or refilled by narrow ones")
  void aLaneOfWideTasksGetsItsShare() {
    assertNever(OFF_ITS_DUE, ShareTrial::report, 552, 768, 585);
  }

  @Test
  @ExpectedToFail("K56: a task that grows on a peer with too little memory waits for others to end")
  void aTaskThatGrowsIsPausedForAtMostAMinute() {
    assertNever(LONG_PAUSE, ShareTrial::report, 830067, 40304, 40423, 298, 80083, 80467, 80112);
  }

  @Test
  @Tag("sweep")
  void aTaskThatGrowsToAPeersMemoryIsPausedForAtMostAMinute() {
    assertNever(LONG_PAUSE, ShareTrial::report, 327, 218);
  }

  @Test
  @ExpectedToFail("K57: one start that passes a trickle by holds a scarce peer for minutes")
  void aTrickleThatNeedsScarcePeersGetsItsShare() {
    assertNever(OFF_ITS_DUE, ShareTrial::report, 810055, 87, 64, 19, 6);
  }

  @Test
  @ExpectedToFail("K58: a lane that runs many long tasks slowly finishes few of them")
  void aLaneOfLongTasksCompletesItsShare() {
    assertNever("crediting tasks as they finish", ShareTrial::report, 810152, 44, 608);
  }

  @Test
  @Tag("sweep")
  void lanesThatComeAndGoGetTheirSharesThoughGossipIsLate() {
    String workload =
        """
        {"seed": SEED, "run_s": 630, "warmup_s": 30,
         "pool": [{"peers": 4, "slots": 2}],
         "lanes": {"steady": 1, "a": 1, "b": 1},
         "streams": [
           {"lane": "steady", "arrival": {"outstanding": 24}, "duration_ms": {"log_uniform": [50, 60000]}},
           {"lane": "a", "arrival": {"outstanding": 12}, "duration_ms": {"log_uniform": [50, 2000]}, "on_s": 2, "off_s": 3},
           {"lane": "b", "arrival": {"outstanding": 12}, "duration_ms": {"log_uniform": [50, 2000]}, "on_s": 5, "off_s": 6}],
         "faults": [{"at_s": 0, "do": "gossip_lag", "ms": 2000}]}
        """;
    assertNever(OFF_ITS_DUE, seed -> run(workload.replace("SEED", "" + seed)), 1, 2, 3);
  }

  @Test
  @Tag("sweep")
  void lanesThatAreDueAFiftiethOfASlotGetIt() {
    assertLightLanesGetTheirShares(61);
  }

  @Test
  @Tag("sweep")
  void soTheyDoWhateverTheirLagWasWhenTheirDuesFell() {
    assertLightLanesGetTheirShares(62, 63, 64);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("N70: a few seconds of a lane's old due are most of a minute of its new one")
  void soTheyDoInEveryRun() {
    assertLightLanesGetTheirShares(89, 82, 90, 94, 84);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("N66: the peers that it reserves may be those whose tasks last longest")
  void aLaneOfWholeMachineTasksGetsItsShare() {
    String workload =
        """
        {"seed": SEED, "run_s": 660, "warmup_s": 60,
         "pool": [{"peers": 6, "slots": 16, "devices": {"gpu": 8}}],
         "lanes": {"ranking": 8, "vision": 3, "train": 8},
         "streams": [
           {"lane": "ranking", "arrival": {"outstanding": 80}, "duration_ms": {"log_uniform": [30000, 600000]}, "slots": 2, "devices": {"gpu": 1}},
           {"lane": "vision", "arrival": {"outstanding": 40}, "duration_ms": {"log_uniform": [20000, 400000]}, "devices": {"gpu": 1}},
           {"lane": "train", "arrival": {"per_s": 0.03}, "duration_ms": {"log_uniform": [20000, 60000]}, "slots": 14, "devices": {"gpu": 8}, "from_s": 60}]}
        """;
    assertNever(OFF_ITS_DUE, seed -> run(workload.replace("SEED", "" + seed)), 1, 2, 3, 4);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("N76: a lane of wide bursts must gather its memory anew for each burst")
  void aLaneOfWideBurstsGetsItsShare() {
    assertNever(OFF_ITS_DUE, ShareTrial::report, 70591);
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail(
      "K57: bursts wait for scarce peers, and a lane that holds those ends over its due")
  void burstsThatCannotBeSlowedGetTheirShareOfScarcePeers() {
    Workload workload = WorkloadFile.parse(RandomWorkload.json(810010));
    assertNever(OFF_ITS_DUE, seed -> Simulation.run(workload.withSeed(seed)), 1, 2, 3, 4);
  }

  private static void assertLightLanesGetTheirShares(long... seeds) {
    Path file = Path.of("../workloads/real-pools/many-light-lanes.json");
    for (long seed : seeds) {
      assertThat(Simulation.run(WorkloadFile.read(file).withSeed(seed)).violations()).isEmpty();
    }
  }

  private static Report run(String workload) {
    return Simulation.run(WorkloadFile.parse(workload));
  }

  private static void assertNever(String fault, LongFunction<Report> run, long... seeds) {
    for (long seed : seeds) {
      assertThat(run.apply(seed).violations())
          .as("seed %d", seed)
          .filteredOn(violation -> violation.what().endsWith(fault))
          .isEmpty();
    }
  }
}
