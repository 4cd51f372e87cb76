package dev.allot.cli.command.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.PoolStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StuckShardsTest {
  private int looks;

  @Test
  void aShardThatIsSlowToSayThatItWaitsIsNotLeftOut() throws InterruptedException {
    StuckShards stuck =
        StuckShards.find(
            () -> List.of(shard(0, ++looks > 2), shard(1, false), shard(2, false)),
            shard -> Optional.of("risk").filter(_ -> shard == 1 || (shard == 2 && looks > 5)),
            Duration.ZERO);

    assertThat(stuck.waiting()).containsOnlyKeys(1, 2);
    assertThat(stuck.undecided()).isEmpty();
  }

  @Test
  void oneThatNeverSaysIsNamed() throws InterruptedException {
    StuckShards stuck =
        StuckShards.find(
            () -> List.of(shard(0, true), shard(1, false)), _ -> Optional.empty(), Duration.ZERO);

    assertThat(stuck.undecided()).containsExactly(1);
  }

  private static PoolStatus.Shard shard(int number, boolean serving) {
    return new PoolStatus.Shard(number, List.of(), serving);
  }
}
