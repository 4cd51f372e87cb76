package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link Storm}s. {@code -Dreplication.seeds=100000} runs more of them. */
class ReplicationSwarmTest {
  private static final int SEEDS = Integer.getInteger("replication.seeds", 200);

  @Test
  @Tag("sweep")
  void noCommittedBatchIsLostOrForkedAndEveryShardReopens() {
    LongStream.range(0, SEEDS).parallel().forEach(ReplicationSwarmTest::weather);
  }

  @Test
  @Tag("sweep")
  void norWithTornLogsAndTightDisks() {
    LongStream.concat(LongStream.of(2836), LongStream.range(0, SEEDS / 2))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(Storm.withEveryFault(seed, Bug.NONE)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  @Tag("sweep")
  void anyTwoPeersMayDieForGoodWhileOneLags() {
    LongStream.range(0, SEEDS / 2)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(new Storm(seed, Bug.NONE)::runWithTwoDeaths)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  @Tag("sweep")
  void bothHoldWhileSetsWaitForAbsentDisks() {
    LongStream.range(0, SEEDS / 2)
        .parallel()
        .forEach(
            seed -> {
              assertThatCode(Storm.atLevelSeven(seed, Bug.NONE)::run)
                  .as("seed %d", seed)
                  .doesNotThrowAnyException();
              assertThatCode(Storm.atLevelSeven(seed, Bug.NONE)::runWithTwoDeaths)
                  .as("two deaths, seed %d", seed)
                  .doesNotThrowAnyException();
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {939, 2763, 8311, 15396})
  void aSeedThatOnceFailedPasses(long seed) {
    weather(seed);
  }

  @Test
  void aSeedRepeatsExactly() {
    Storm first = new Storm(7, Bug.NONE);
    Storm second = new Storm(7, Bug.NONE);
    first.run();
    second.run();
    assertThat(second.rig().world().events()).isEqualTo(first.rig().world().events());
    assertThat(second.rig().views().current()).isEqualTo(first.rig().views().current());
  }

  @ParameterizedTest
  @EnumSource(names = {"SKIP_SYNC", "ACKNOWLEDGE_EARLY", "SKIP_SEAL", "TRUST_OLD_DISK"})
  @Tag("sweep")
  void aPlantedBugIsCaught(Bug bug) {
    assertThatThrownBy(() -> LongStream.range(0, 2000).forEach(seed -> new Storm(seed, bug).run()))
        .hasStackTraceContaining(ShardHistory.class.getName() + ".require");
  }

  @Test
  @Tag("sweep")
  void soIsAPatchThatHidesItsNewestBatch() {
    Bug bug = Bug.GOAL_STANDS_STILL;
    assertThatThrownBy(
            () -> LongStream.range(0, 2000).forEach(seed -> Storm.withEveryFault(seed, bug).run()))
        .hasStackTraceContaining(ShardHistory.class.getName() + ".require");
  }

  private static void weather(long seed) {
    try {
      new Storm(seed, Bug.NONE).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("new Storm(" + seed + ", Bug.NONE).run() fails", e);
    }
  }
}
