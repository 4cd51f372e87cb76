package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker of a large pool is cut off. Each peer that it calls meanwhile will owe a handshake. */
@Tag("sweep")
class ReturningWorkerStoriesTest {
  private final Stage stage =
      new Stage(
          4,
          Map.of("a", lane(1)),
          peers(9, 0),
          peers(3, 1).asWorkerOnly(),
          peers(1, 2, "far").asWorkerOnly());
  private final SimulatedHost worker = stage.pool.host(12);

  @Test
  void outOfTouchItCallsItsTwoWatchersAndFewOthers() {
    stage.submit(1, sleep("a", 3_600_000, 0, 1, "far"));
    stage.world.runForMs(2_000);
    cut();
    stage.world.runForMs(80_000);
    Set<Address> called = new HashSet<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (from.equals(worker.machine())) {
              called.add(to);
            }
          }
        });

    for (int window = 0; window < 12; window++) {
      called.clear();
      stage.world.runForMs(4_500);
      // Its two watchers, its home, one stand-in, and one search for a later view.
      assertThat(called).hasSizeBetween(2, 5);
    }
  }

  /** It would be removed after 15 to 17 s, and so young a task would not wait for it. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 8_000, 11_000, 13_000, 14_000})
  void aYoungTaskOutlastsACutThatEndsJustBeforeTheRemoval(int cutMs) {
    assertOutlasts(2_000, cutMs);
  }

  /** Its wait, of as long as it had run, ends about 85 s after the cut began. */
  @ParameterizedTest
  @ValueSource(ints = {81_000, 82_000, 83_000, 84_000})
  void anOldTaskOutlastsACutThatEndsJustBeforeItsWaitDoes(int cutMs) {
    assertOutlasts(68_000, cutMs);
  }

  @Test
  void itFindsAStandInIfBothItsWatchersHaveDiedMeanwhile() {
    String id = stage.submit(1, sleep("a", 200_000, 0, 1, "far")).getFirst();
    stage.world.runForMs(68_000);
    var watchers = worker.peer().view().watchers().usualOf(worker.peer().id());
    Fabric.Split split = cut();
    watchers.forEach(watcher -> stage.world.machineAt(watcher.address()).powerOff());
    stage.world.runForMs(78_000);
    split.heal();
    stage.world.runForMs(140_000);

    assertThat(stage.runs(run -> run.id().equals(id))).hasSize(1);
    assertThat(stage.running()).isEmpty();
  }

  private void assertOutlasts(long ranMs, long cutMs) {
    String id = stage.submit(1, sleep("a", ranMs + 20_000, 0, 1, "far")).getFirst();
    stage.world.runForMs(ranMs);
    Fabric.Split split = cut();
    stage.world.runForMs(cutMs);
    split.heal();
    stage.world.runForMs(25_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(stage.task(id).attempts()).isEqualTo(1);
  }

  private Fabric.Split cut() {
    return stage.world.network().split(List.of(worker.machine()));
  }
}
