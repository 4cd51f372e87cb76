package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Token;
import dev.allot.api.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The stored start waits, on a pool of 5 peers with 2 slots each. */
class WaitHistoryStoriesTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long WEEK_MS = Duration.ofDays(7).toMillis();

  private final Stage stage =
      new Stage(
          8,
          Map.of("team", Lanes.Node.group(1, Map.of("a", Stage.lane(1))), "other", Stage.lane(1)),
          Stage.peers(5, 2));

  @Test
  void eachStartCountsOnceInItsOwnStepThoughItsOwnerDies() {
    // Three rounds of 10 tasks start after about 0, 3 and 6 s.
    stage.submit(30, Stage.sleep("team/a", 3_000));
    stage.world.runForMs(20_000);
    stage.pool.retire(stage.replicas(shardOf("team/a")).getFirst());
    stage.world.runForMs(660_000);
    stage.submit(1, Stage.sleep("other", 1));
    stage.world.runForMs(1_000);

    for (long sinceMs : List.of(HOUR_MS, WEEK_MS)) {
      assertThat(waits("team", sinceMs).lanes())
          .containsExactly(
              new Waits.Lane("team", 30, 4_096, 8_192), new Waits.Lane("team/a", 30, 4_096, 8_192));
      assertThat(starts(steps(waits(null, sinceMs)))).isEqualTo(31);
    }
    List<Waits.Step> minutes = steps(waits(null, HOUR_MS));
    assertThat(starts(minutes.subList(48, 51))).isEqualTo(30);
    assertThat(starts(minutes.subList(59, 61))).isEqualTo(1);
    assertThat(minutes.getFirst()).isEqualTo(new Waits.Step(0, null, null));
    assertThat(waits(null, 300_000).lanes()).map(Waits.Lane::lane).containsExactly("other");
  }

  @Test
  void aWeekStillHasWhatAnHourHasLost() {
    stage.submit(3, Stage.sleep("team/a", 1));
    stage.world.runForMs(15_000);
    stage.world.machines().forEach(each -> each.moveWallClockMs(3 * HOUR_MS));
    stage.world.runForMs(15_000);
    assertThat(waits(null, HOUR_MS).lanes()).isEmpty();

    stage.submit(2, Stage.sleep("team/a", 1));
    stage.world.runForMs(15_000);

    assertThat(starts(steps(waits(null, HOUR_MS)))).isEqualTo(2);
    assertThat(starts(steps(waits(null, WEEK_MS)))).isEqualTo(5);
  }

  @Test
  void aTeamReadsOnlyItsOwnHistory() {
    stage.addToken(new Token("team", "team", null));
    stage.submit(2, Stage.sleep("team/a", 1));
    stage.submit(5, Stage.sleep("other", 1));
    stage.world.runForMs(15_000);

    Waits own = stage.as("team", (api, reply) -> api.waitsSince(null, HOUR_MS, reply));

    assertThat(starts(steps(own))).isEqualTo(2);
    assertThat(own.lanes()).map(Waits.Lane::lane).containsExactly("team", "team/a");
    Stage.assertFails(
        () -> stage.<Waits>as("team", (api, reply) -> api.waitsSince("other", HOUR_MS, reply)),
        ApiError.Code.FORBIDDEN);
    Stage.assertFails(() -> waits(null, WEEK_MS + 1), ApiError.Code.INVALID);
  }

  private int shardOf(String lane) {
    return stage.view().poolConfig().lanes().leavesWithin(lane).getFirst().shards().getFirst();
  }

  private Waits waits(@Nullable String lane, long sinceMs) {
    return stage.call((api, reply) -> api.waitsSince(lane, sinceMs, reply));
  }

  private static List<Waits.Step> steps(Waits waits) {
    return requireNonNull(waits.history()).steps();
  }

  private static long starts(List<Waits.Step> steps) {
    return steps.stream().mapToLong(Waits.Step::starts).sum();
  }
}
