package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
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
    // The first run pays for compiling.
    nanosForTheSameStarts(10);

    assertThat(nanosForTheSameStarts(1_000)).isLessThan(2 * nanosForTheSameStarts(10));
  }

  private static long nanosForTheSameStarts(int laneCount) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, laneCount).forEach(number -> lanes.put("t" + number, Stage.lane(1)));
    Stage stage = new Stage(4, lanes, peers(4, 8));
    stage.submit(
        IntStream.range(0, 3_000)
            .mapToObj(i -> sleep("t" + i % laneCount, 100 + i % 100).withKey("k" + i))
            .toList());

    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    stage.world.runForMs(3_000);
    return threads.getCurrentThreadCpuTime() - before;
  }
}
