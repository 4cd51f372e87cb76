package dev.allot.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.lane.LaneTree;
import dev.allot.workload.format.WorkloadFile;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomWorkloadTest {
  @Test
  void everySeedDrawsTheSameValidFileEachTime() {
    for (long seed = 1; seed <= 1000; seed++) {
      String json = RandomWorkload.json(seed);
      LaneTree.validate(WorkloadFile.parse(json).initialLanes());
      assertThat(RandomWorkload.json(seed)).isEqualTo(json);
    }
  }

  @Test
  void theFirstSeedsKeepEveryPromise() {
    var trials = new ConcurrentLinkedQueue<ShareTrial>();
    Swarm.forEachSeed(1, 2, 2, seed -> trials.add(ShareTrial.run(seed)));

    assertThat(trials).hasSize(2).allMatch(ShareTrial::passed);
  }

  /** Tasks stranded behind those with GPUs, and --no-suspend in a lane that is never slowed. */
  @ParameterizedTest
  @ValueSource(longs = {10, 68})
  void seedsThatWereOnceFarOffKeepEveryPromise(long seed) {
    assertThat(ShareTrial.run(seed)).matches(ShareTrial::passed);
  }
}
