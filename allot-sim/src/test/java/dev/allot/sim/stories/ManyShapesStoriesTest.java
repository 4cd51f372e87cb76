package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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
}
