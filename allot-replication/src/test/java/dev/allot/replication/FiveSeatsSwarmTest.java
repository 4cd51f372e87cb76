package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link Storm}s in three zones. {@code -Dreplication.seeds=100000} runs more of them. */
class FiveSeatsSwarmTest {
  private static final int SEEDS = Integer.getInteger("replication.seeds", 100);

  @Test
  @Tag("sweep")
  void noCommittedBatchIsLostWhileSetsGrowAndShrink() {
    LongStream.range(0, SEEDS)
        .parallel()
        .forEach(
            seed -> {
              Storm storm = Storm.inThreeZones(seed, Bug.NONE);
              assertThatCode(storm::run).as("seed %d", seed).doesNotThrowAnyException();
            });
  }

  @Test
  void theyBeginWithFiveSeats() {
    assertThat(Storm.inThreeZones(0, Bug.NONE).rig().set(0).seats()).hasSize(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"TWO_WITNESSES", "ACKNOWLEDGE_EARLY"})
  void aPlantedBugIsCaught(Bug bug) {
    assertThatThrownBy(
            () -> LongStream.range(0, 200).forEach(seed -> Storm.inThreeZones(seed, bug).run()))
        .hasStackTraceContaining(ShardHistory.class.getName() + ".require");
  }
}
