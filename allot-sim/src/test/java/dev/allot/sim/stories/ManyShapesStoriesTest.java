package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lanes whose tasks are of many shapes at once. */
class ManyShapesStoriesTest {
  @Test
  void aStartAsksForFewPricesHoweverManyShapesWait() {
    int tasks = 300;
    Stage stage = new Stage(4, Map.of("a", new Lanes.Node(1, 16, null, null, null)), peers(5, 4));
    AtomicInteger asked = new AtomicInteger();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            asked.addAndGet(envelope.body() instanceof WorkerMessage.AskPrice ? 1 : 0);
          }
        });
    stage.submit(
        IntStream.range(0, tasks)
            .mapToObj(
                i -> sleep("a", 200 + i).toBuilder().memoryMb(20 + i).build().withKey("k" + i))
            .toList());
    stage.world.runForMs(8_000);

    assertThat(stage.runs(_ -> true)).hasSize(tasks);
    assertThat(asked).hasValueLessThan(10 * tasks);
  }

  @Test
  void aLaneGetsItsGpusHoweverManySizesItsTasksHave() {
    Stage stage =
        new Stage(2, Map.of("same", lane(1), "varied", lane(1)), peers(2, 8), GpuTasks.peer(8, 8));
    GpuTasks tasks = new GpuTasks(stage);
    tasks.backlog(400, GpuTasks.of("same", 1, 1));
    for (int size = 0; size < 20; size++) {
      tasks.backlog(20, GpuTasks.of("varied", 1, 1).memoryMb(100 + size));
    }
    stage.world.runForMs(90_000);

    assertThat(stage.slotsUsed(70_000, "varied")).isCloseTo(4, withinPercentage(5));
  }

  @Test
  void plainTasksBorrowSlotsWhileManySizesOfTheirLaneWaitForGpus() {
    Map<String, Lanes.Node> lanes = Map.of("holder", lane(1), "varied", lane(1));
    Stage stage = new Stage(2, lanes, peers(2, 8), GpuTasks.peer(8, 4));
    stage.submit(4, GpuTasks.of("holder", 1, 1).sleepMs(600_000L).build());
    stage.world.runForMs(2_000);
    GpuTasks tasks = new GpuTasks(stage);
    for (int size = 0; size < 20; size++) {
      tasks.backlog(1, GpuTasks.of("varied", 1, 1).memoryMb(100 + size));
    }
    tasks.backlog(400, GpuTasks.of("varied", 1, 0));
    stage.world.runForMs(30_000);

    assertThat(stage.slotsUsed(25_000, "varied")).isCloseTo(20, withinPercentage(1));
  }

  @Test
  @Tag("sweep")
  void manySizesUnderOneCapDoNotMultiplyTheWorkOfAStart() {
    long ofOneSize = bytesUnderOneCap(0);

    assertThat(bytesUnderOneCap(10)).as("of one width").isLessThan(15 * ofOneSize);
    assertThat(bytesUnderOneCap(400)).as("of ten widths").isLessThan(15 * ofOneSize);
  }

  /** A story runs on the thread that plays it, and its garbage varies less than its time. */
  private static long bytesUnderOneCap(int stepMb) {
    Map<String, Lanes.Node> teams = new TreeMap<>();
    IntStream.range(0, 8).forEach(team -> teams.put("t" + team, lane(1)));
    Stage stage = new Stage(4, Map.of("g", new Lanes.Node(1, 48, null, null, teams)), peers(3, 32));
    stage.submit(
        IntStream.range(0, 3_200)
            .mapToObj(
                i ->
                    sleep("g/t" + i % 8, 1_000 + i * 37 % 2_000).toBuilder()
                        .memoryMb(500 + stepMb * (i / 8 % 100))
                        .key("k" + i)
                        .build())
            .toList());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    stage.world.runForMs(6_000);
    assertThat(stage.running()).isNotEmpty();
    return threads.getCurrentThreadAllocatedBytes() - bytes;
  }
}
