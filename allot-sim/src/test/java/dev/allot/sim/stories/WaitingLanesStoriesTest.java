package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.allot.api.Lanes;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What lanes that only wait cost a peer's thread. A story runs on the thread that plays it. */
class WaitingLanesStoriesTest {
  @Test
  @ExpectedToFail("K37: each round of the scheduler reads every waiting lane again")
  void aStartCostsNoMoreBesideManyWaitingLanesThanBesideFew() {
    // The first run pays for loading classes.
    bytesForTheSameStarts(10);

    assertThat(bytesForTheSameStarts(1_000)).isLessThan(2 * bytesForTheSameStarts(10));
  }

  /** Garbage stands for the work, as CPU time varies with the machine and its load. */
  private static long bytesForTheSameStarts(int laneCount) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, laneCount).forEach(number -> lanes.put("t" + number, Stage.lane(1)));
    Stage stage = new Stage(4, lanes, peers(4, 8));
    stage.submit(
        IntStream.range(0, 3_000)
            .mapToObj(i -> sleep("t" + i % laneCount, 100 + i % 100).withKey("k" + i))
            .toList());

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    stage.world.runForMs(3_000);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
