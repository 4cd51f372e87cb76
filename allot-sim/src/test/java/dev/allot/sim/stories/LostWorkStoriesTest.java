package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Usage;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWorkStoriesTest {
  private static final long PAUSE_MS = 1_930;
  private static final long TURN_MS = 2_100;

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 600_000})
  @Tag("sweep")
  void claimsThatPausedPeersNeverStartedAreNoLostWork(long backlogsTaskMs) {
    Stage stage = new Stage(4, Map.of("a", lane(1), "b", lane(1)), peers(3, 2), peers(4, 8));
    if (backlogsTaskMs > 0) {
      stage.submit(2_000, sleep("b", backlogsTaskMs));
    }
    for (int turn = 0; turn < 38; turn++) {
      var machine = stage.pool.host(3 + turn % 4).machine();
      machine.pause();
      stage.world.afterMs(PAUSE_MS, machine::resume);
      stage.submit(16, sleep("a", 100));
      stage.world.runForMs(TURN_MS);
    }

    Usage usage = stage.call((api, reply) -> api.usage(600_000, 1, reply));
    assertThat(usage.lanes()).flatMap(Usage.Lane::lostMs).containsOnly(0L);
  }
}
