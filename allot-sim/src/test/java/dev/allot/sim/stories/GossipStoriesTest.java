package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.dispatch.DispatchMessage;
import dev.allot.dispatch.ShardLoad;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GossipStoriesTest {
  @Test
  void aLoadReportWithNonsenseInItStopsNoOwnerAndSpoilsNoShare() {
    Stage stage = new Stage(4, Map.of("a", lane(3), "b", lane(1)), peers(4, 4));
    List<RuntimeException> errors = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public boolean expects(RuntimeException failure) {
            return errors.add(failure);
          }
        });
    stage.submit(2_000, sleep("a", 1_000));
    stage.submit(2_000, sleep("b", 1_000));
    stage.world.runForMs(5_000);
    PeerId sender = stage.view().shards().set(0).owner();

    for (DispatchMessage.LoadReport report :
        List.of(load(0, 1, Float.NaN), load(0, -1, 1), load(99, 1, 1))) {

      for (SimulatedHost host : stage.pool.hosts()) {
        host.machine()
            .run(() -> host.peer().receive(new Envelope(sender, host.peer().id(), report)));
      }
    }
    stage.world.runForMs(40_000);

    assertThat(errors).hasSize(3 * 4);
    assertThat(stage.slotsUsed(40_000, "a")).isCloseTo(12, withinPercentage(5));
    assertThat(stage.slotsUsed(40_000, "b")).isCloseTo(4, withinPercentage(5));
  }

  private static DispatchMessage.LoadReport load(int shard, int lane, float serving) {
    var load = new ShardLoad(shard, 0, 0, new ShardLoad.Need(1, 0), List.of(), 1, 0);
    var report =
        new LaneReport(
            lane, 1, 1, List.of(), List.of(), 1, 0, false, false, serving, 0, 0, 0, List.of(), 0, 0,
            0, null, 0, false, List.of(), null);
    return new DispatchMessage.LoadReport(
        Long.MAX_VALUE, List.of(load), List.of(), List.of(), List.of(report), null, null);
  }
}
