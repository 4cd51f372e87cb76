package dev.allot.sim.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.lane.LaneTree;
import dev.allot.sim.swarm.Swarm;
import dev.allot.workload.format.WorkloadFile;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RandomWorkloadTest {
  @Test
  @Tag("sweep")
  void everySeedDrawsTheSameValidFileEachTime() {
    for (long seed = 1; seed <= 1000; seed++) {
      String json = RandomWorkload.json(seed);
      LaneTree.validate(WorkloadFile.parse(json).initialLanes());
      assertThat(RandomWorkload.json(seed)).isEqualTo(json);
    }
  }

  @Test
  @Tag("sweep")
  void theFirstSeedsKeepEveryPromise() {
    var trials = new ConcurrentLinkedQueue<ShareTrial>();
    Swarm.forEachSeed(1, 2, 2, seed -> trials.add(ShareTrial.run(seed)));

    assertThat(trials).hasSize(2).allMatch(ShareTrial::passed);
  }

  @Test
  @Tag("sweep")
  void aSeedThatOnceStrandedTasksBehindThoseWithGpusKeepsEveryPromise() {
    assertThat(ShareTrial.run(10)).matches(ShareTrial::passed);
  }

  @Test
  @Tag("sweep")
  void tasksThatAskNotToBeSlowedKeepToTheSureShareOfALaneThatNeverIs() {
    assertThat(ShareTrial.run(68)).matches(ShareTrial::passed);
  }
}
