package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.task.Standing;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lanes hover around their sure shares, with tasks that are mostly short and at times long. */
class UnevenLendersStoriesTest implements Observer {
  private static final List<String> LENDERS = List.of("mail", "search", "ads");

  private final World world = new World(1);
  private final Map<String, Long> lowSinceMs = new HashMap<>();
  private final Map<String, Long> lowMs = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {20, 25})
  @Tag("sweep")
  void borrowersKeepTheirFloor(int meanGapMs) {
    Stage stage =
        new Stage(
            world,
            8,
            Map.of("batch", lane(1), "mail", lane(1), "search", lane(2), "ads", lane(1)),
            _ -> {},
            peers(5, 4));
    world.watch(this);
    SplittableRandom random = new SplittableRandom(1);
    List<String> borrowers = stage.submit(2_000, sleep("batch", 2_000));

    for (long endMs = world.nowMs() + 120_000; world.nowMs() < endMs; ) {
      long lengthMs =
          random.nextDouble() < 0.08 ? random.nextLong(1_000, 2_500) : random.nextLong(10, 200);
      stage.submit(1, sleep(LENDERS.get(random.nextInt(LENDERS.size())), lengthMs));
      world.runForMs(Math.round(meanGapMs * random.nextExponential()));
    }

    assertThat(borrowers.stream().map(id -> lowMs.getOrDefault(id, 0L)).filter(ms -> ms > 1_000))
        .isEmpty();
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
    Long sinceMs = lowSinceMs.remove(taskId);
    if (sinceMs != null) {
      lowMs.merge(taskId, world.nowMs() - sinceMs, Long::sum);
    }
    if (speed < 0.98 * Standing.FLOOR) {
      lowSinceMs.put(taskId, world.nowMs());
    }
  }
}
