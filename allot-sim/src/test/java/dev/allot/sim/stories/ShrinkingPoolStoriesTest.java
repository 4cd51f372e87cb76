package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.PoolStatus;
import dev.allot.gateway.PoolApi;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShrinkingPoolStoriesTest {
  @Test
  void aStatusThatIsReadWhilePeersGoCountsNoMoreSlotsThanRemain() {
    Stage stage = new Stage(8, Map.of("a", lane(1)), peers(3, 4), peers(8, 4).asWorkerOnly());
    stage.submit(1500, sleep("a", 50));
    stage.world.runForMs(1000);

    for (int left = 10; left >= 3; left--) {
      stage.pool.host(left).leave(() -> {});
      long untilMs = stage.world.nowMs() + 10_000;
      PoolStatus status;
      do {
        status = stage.call(PoolApi::status);
        assertThat(status.slotsInUse()).isLessThanOrEqualTo(status.slots());
        assertThat(stage.world.nowMs()).isLessThan(untilMs);
      } while (status.peers() > left);
    }
  }
}
