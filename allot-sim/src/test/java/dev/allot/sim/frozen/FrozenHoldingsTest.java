package dev.allot.sim.frozen;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.allot.sim.patch.Patch;
import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 5 when a crash takes all three replicas of a shard. */
@Execution(ExecutionMode.CONCURRENT)
class FrozenHoldingsTest {
  /** The owner of shard 0 is the one that proposes rounds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  @Tag("sweep")
  void theMintReplacesWhatALostShardHolds(int shard) {
    assertThat(ShardLoss.run(shard)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  @Tag("sweep")
  void theStoryNotices(WrongMint mistake, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(mistake.patch, folder)) {
      assertThat(peer.call(ShardLoss.class, "run", int.class, 0)).contains(mistake.shortfall);
    }
  }

  enum WrongMint {
    ONLY_SHARD_ZERO_PROPOSES(
        ShardLoss.OFF_SHARE,
        ImmutableMap.of("!owns.test(reachable.getFirst().load.shard())", "!owns.test(0)")),
    COUNTS_WHAT_IS_FROZEN(
        ShardLoss.UNDER_MINTED,
        ImmutableMap.of(
            "final class Treasury {",
            "final class Treasury { final Map<Integer, ShardLoad> heard = new HashMap<>();",
            "void askIfLow(ShardLoad load) {",
            """
            void askIfLow(ShardLoad load) {
              loadTable.shards().forEach(posted -> heard.put(posted.load.shard(), posted.load));
            """,
            "reachable.stream().mapToLong(posted -> freeMs(posted.load, mint))",
            "heard.values().stream().mapToLong(load -> freeMs(load, mint))")),
    ADDS_A_ROUND_FOR_A_LOST_SHARD(
        ShardLoss.OVER_MINTED,
        ImmutableMap.of(
            "Mint.ROUNDS_AHEAD * roundMs",
            "(Mint.ROUNDS_AHEAD + mint.mintedMs().size() - reachable.size()) * roundMs")),
    MINTS_FOR_THE_LOST_SHARD(
        ShardLoss.NOT_FROZEN,
        ImmutableMap.of("mint.mintedMs().size(), 0L)", "mint.mintedMs().size(), roundMs / 100)"));

    final String shortfall;
    final Patch patch;

    WrongMint(String shortfall, ImmutableMap<String, String> edits) {
      this.shortfall = shortfall;
      this.patch = new Patch("dispatch/Treasury", edits);
    }
  }
}
