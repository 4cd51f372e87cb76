package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.task.WorkerMessage;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of the slots of a task that has used up its allowance, and waits for more. */
class PausedSlotsStoriesTest {
  @ParameterizedTest
  @CsvSource({"gpu, false", "gpu, true", "ssd, true"})
  void aTaskThatCouldNotShareThemLaterKeepsThem(String label, boolean exclusive) {
    Stage stage = new Stage(1, Map.of("a", lane(1)), peers(8, 1), peers(1, 4, label));
    assertThat(stage.plainWorkers()).contains(stage.pool.host(8));
    TaskRequest task =
        sleep("a", 600_000, 0, 2, label).toBuilder().exclusive(exclusive).memoryMb(100).build();
    stage.submit(8, task);
    stage.world.runForMs(2_000);
    var before = stage.running();

    long healsAtMs = stage.world.nowMs() + 25_000;
    stage
        .world
        .network()
        .lose(
            envelope ->
                stage.world.nowMs() < healsAtMs
                    && envelope.body() instanceof WorkerMessage.Orders orders
                    && !orders.renewals().isEmpty());
    stage.world.runForMs(24_000);
    assertThat(stage.running()).doesNotContainAnyElementsOf(before);
    stage.world.runForMs(15_000);

    assertThat(stage.running()).containsExactlyInAnyOrderElementsOf(before);
  }
}
