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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a peer's thread pays for many busy lanes. A story runs on the thread that plays it. */
class ManyLanesStoriesTest {
  @Test
  void capsDoNotMultiplyTheWorkOfARoundByTheNumberOfLanes() {
    // Other tests may have had all the code compiled but that of caps.
    Cost _ = cost(2);
    Cost without = cost(null);
    Cost withCaps = cost(2);

    // The time varies threefold with what is compiled. The garbage hardly does, and is 21 times.
    assertThat(withCaps.cpuNanos()).isLessThan(50 * without.cpuNanos());
    assertThat(withCaps.bytes()).isLessThan(40 * without.bytes());
  }

  @Test
  void aStartUnderOneCapDoesNotMakeEveryLaneThereDecideAgain() {
    assertThat(bytesUnderOneCap(64)).isLessThan(4 * bytesUnderOneCap(8));
  }

  private static long bytesUnderOneCap(int count) {
    Map<String, Lanes.Node> children = new TreeMap<>();
    IntStream.range(0, count).forEach(number -> children.put("t" + number, Stage.lane(1)));
    Stage stage =
        new Stage(4, Map.of("g", new Lanes.Node(1, 128, null, null, children)), peers(3, 60));
    stage.submit(
        IntStream.range(0, 3_200)
            .mapToObj(i -> sleep("g/t" + i % count, 500 + i % 499).withKey("k" + i))
            .toList());
    stage.world.runForMs(2_000);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    stage.world.runForMs(5_000);
    assertThat(stage.slotsUsed(5_000, "g")).isBetween(120.0, 128.0);
    return threads.getCurrentThreadAllocatedBytes() - bytes;
  }

  private record Cost(long cpuNanos, long bytes) {}

  private static Cost cost(@Nullable Integer cap) {
    Stage stage = new Stage(4, lanes(cap, true), peers(3, 140));
    stage.submit(
        lanes(cap, true).keySet().stream()
            .flatMap(
                lane -> IntStream.range(0, 8).mapToObj(i -> sleep(lane, 20_000).withKey("k" + i)))
            .toList());

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long nanos = threads.getCurrentThreadCpuTime();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    stage.forceLanes(lanes(cap, false));
    stage.world.runForMs(1_000);
    return new Cost(
        threads.getCurrentThreadCpuTime() - nanos,
        threads.getCurrentThreadAllocatedBytes() - bytes);
  }

  private static Map<String, Lanes.Node> lanes(@Nullable Integer cap, boolean paused) {
    Map<String, Lanes.Node> lanes = new TreeMap<>();
    IntStream.range(0, 200)
        .forEach(number -> lanes.put("t" + number, new Lanes.Node(1, cap, paused, null, null)));
    return lanes;
  }
}
