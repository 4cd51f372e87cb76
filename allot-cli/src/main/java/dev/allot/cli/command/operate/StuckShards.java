package dev.allot.cli.command.operate;

import dev.allot.api.PoolStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The shards that do not serve.
 *
 * @param waiting those that wait for an operator, each with what a recovery could lose
 * @param undecided those that have not said why
 */
record StuckShards(SortedMap<Integer, String> waiting, List<Integer> undecided) {
  static final int LOOKS = 60;
  static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** A shard's new owner takes seconds to find that it must wait, so this looks until all have. */
  static StuckShards find(
      Supplier<List<PoolStatus.Shard>> shards, IntFunction<Optional<String>> risk, Duration pause)
      throws InterruptedException {
    StuckShards found = look(shards.get(), risk);
    for (int looks = 1; looks < LOOKS && !found.undecided.isEmpty(); looks++) {
      Thread.sleep(pause);
      found = look(shards.get(), risk);
    }
    return found;
  }

  private static StuckShards look(
      List<PoolStatus.Shard> shards, IntFunction<Optional<String>> risk) {
    SortedMap<Integer, String> waiting = new TreeMap<>();
    shards.forEach(
        each -> risk.apply(each.shard()).ifPresent(text -> waiting.put(each.shard(), text)));
    return new StuckShards(
        waiting,
        shards.stream()
            .filter(each -> !each.serving() && !waiting.containsKey(each.shard()))
            .map(PoolStatus.Shard::shard)
            .toList());
  }
}
