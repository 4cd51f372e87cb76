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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a peer's thread pays for many busy lanes. A story runs on the thread that plays it. */
class ManyLanesStoriesTest {
  @Test
  void capsDoNotMultiplyTheWorkOfARoundByTheNumberOfLanes() {
    // Other tests may have had all the code compiled but that of caps.
    long _ = cpuNanos(2);
    long without = cpuNanos(null);
    long withCaps = cpuNanos(2);

    assertThat(withCaps).isLessThan(50 * without);
  }

  private static long cpuNanos(@Nullable Integer cap) {
    Stage stage = new Stage(4, lanes(cap, true), peers(3, 140));
    stage.submit(
        lanes(cap, true).keySet().stream()
            .flatMap(
                lane -> IntStream.range(0, 8).mapToObj(i -> sleep(lane, 20_000).withKey("k" + i)))
            .toList());

    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    stage.forceLanes(lanes(cap, false));
    stage.world.runForMs(1_000);
    return threads.getCurrentThreadCpuTime() - before;
  }

  private static Map<String, Lanes.Node> lanes(@Nullable Integer cap, boolean paused) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, 200)
        .forEach(number -> lanes.put("t" + number, new Lanes.Node(1, cap, paused, null, null)));
    return lanes;
  }
}
