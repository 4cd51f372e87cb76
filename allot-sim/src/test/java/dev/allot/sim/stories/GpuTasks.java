package dev.allot.sim.stories;

import dev.allot.api.TaskRequest;
import dev.allot.workload.format.Workload;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Sends backlogs of tasks that take 1 to 5 s, and may need counted GPUs. */
final class GpuTasks {
  private final Stage stage;
  private final Random random = new Random(1);
  private int keys;

  GpuTasks(Stage stage) {
    this.stage = stage;
  }

  static Workload.Group peer(int slots, int gpus) {
    return new Workload.Group(1, slots, List.of(), "", null, 0, Map.of("gpu", gpus));
  }

  static TaskRequest.Builder of(String lane, int slots, int gpus) {
    return TaskRequest.builder(lane).slots(slots).devices(gpus == 0 ? null : Map.of("gpu", gpus));
  }

  void backlog(int count, TaskRequest.Builder task) {
    stage.submit(
        Stream.generate(() -> task.sleepMs(random.nextLong(1_000, 5_000)).key("b" + keys++).build())
            .limit(count)
            .toList());
  }
}
