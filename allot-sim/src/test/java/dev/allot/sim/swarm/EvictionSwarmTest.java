package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.check.Promise;
import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import dev.allot.testkit.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The swarm's trials with preemptible tasks notice each way in which an eviction could go wrong.
 */
@Tag("sweep")
public class EvictionSwarmTest {
  private static final int MOST_SEEDS = 2000;

  enum Mistake {
    EVICT_WITHOUT_OPT_IN(
        "shard/claim/Retries",
        "(laneOptsIn || policy.asksToBePreemptible())",
        "true",
        Promise.ONE_RESULT),
    CHARGE_AN_EVICTED_ATTEMPT(
        "shard/claim/Retries",
        "case PREEMPTED -> claim.evicted();",
        "case PREEMPTED -> claim.failed(outcome.meteredMs(), 0);",
        Promise.CONSERVATION),
    FAIL_AN_EVICTED_TASK(
        "shard/claim/Retries",
        "case PREEMPTED -> claim.evicted();",
        "case PREEMPTED -> null;",
        Promise.ONE_RESULT),
    REPEAT_WITHOUT_COUNTING_AN_EVICTION(
        "shard/claim/Retries",
        "case PREEMPTED -> claim.evicted();",
        "case PREEMPTED -> claim.blameless();",
        Promise.ONE_RESULT),
    BELIEVE_EXIT_CODE_0(
        "worker/TaskRun",
        "process != null && !exit.killed()",
        "process != null && (!exit.killed() || (preempted() && exit.code() == 0))",
        Promise.CONSERVATION);

    final Patch patch;
    final Promise breaks;

    Mistake(String file, String right, String wrong, Promise breaks) {
      patch = new Patch(file, right, wrong);
      this.breaks = breaks;
    }
  }

  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void theSwarmCatches(Mistake mistake, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(List.of(mistake.patch), folder)) {
      OptionalLong caughtBy =
          LongStream.rangeClosed(1, MOST_SEEDS)
              .filter(seed -> Scenario.draw(new Dice(new World(seed).forkRandom())).evicts())
              .filter(
                  seed ->
                      peer.call(EvictionSwarmTest.class, "run", long.class, seed)
                          .contains("BrokenPromise: " + mistake.breaks))
              .findFirst();
      System.out.println(mistake + " is caught by " + caughtBy);
      assertThat(caughtBy).as("a seed that catches %s", mistake).isPresent();
      assertThat(run(caughtBy.getAsLong()).failure()).as("the same seed unpatched").isNull();
    }
  }

  public static Verdict run(long seed) {
    return Trial.run(seed, Trial.Detail.NOTHING, _ -> {});
  }
}
