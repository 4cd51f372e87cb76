package dev.allot.gateway.submit;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import dev.allot.api.ApiError;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.LaneKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shard for each of some keys of lanes that have spread: a former one that holds the key,
 * or else its present one. A former shard answers only once it takes no such key any more, so a key
 * never gets into two. Keys are handed on as their answers come, so a shard that is out of reach
 * holds up only its own.
 */
final class KeySearch<T> {
  private final RpcClient rpc;
  private final LaneTree lanes;
  private final Function<T, LaneKey> keyOf;

  private final Function<T, @Nullable JobRef> jobOf;
  private final Expiries onExpiries;
  private final Consumer<ListMultimap<Integer, T>> onPlaced;
  private final BiConsumer<List<T>, ApiError> onFailure;

  /** Hears how many of a job's keys may have expired, which the present shard cannot know. */
  interface Expiries {
    void note(JobRef job, int shard, long tasks);
  }

  private final class Sought {
    final T item;
    final int presentShard;

    /** Zero once the item has been handed on, either way. */
    int awaited;

    Sought(T item, List<Integer> shards) {
      this.item = item;
      presentShard = shards.getLast();
      awaited = shards.size() - 1;
    }
  }

  KeySearch(
      RpcClient rpc,
      LaneTree lanes,
      Function<T, LaneKey> keyOf,
      Function<T, @Nullable JobRef> jobOf,
      Expiries onExpiries,
      Consumer<ListMultimap<Integer, T>> onPlaced,
      BiConsumer<List<T>, ApiError> onFailure) {
    this.rpc = rpc;
    this.lanes = lanes;
    this.keyOf = keyOf;
    this.jobOf = jobOf;
    this.onExpiries = onExpiries;

    this.onPlaced = onPlaced;
    this.onFailure = onFailure;
  }

  void start(List<T> items) {
    ListMultimap<Integer, T> placed = byShard();
    List<T> homeless = new ArrayList<>();
    Map<Integer, List<Sought>> questions = new TreeMap<>();
    for (T item : items) {
      LaneKey key = keyOf.apply(item);
      Lane lane = lanes.get(key.lane());
      if (!lane.leaf()) {
        homeless.add(item);
        continue;
      }
      List<Integer> shards = lane.shardsOf(key.key());
      Sought sought = new Sought(item, shards);
      if (sought.awaited == 0) {
        placed.put(sought.presentShard, item);
      }
      for (int former : shards.subList(0, sought.awaited)) {
        questions.computeIfAbsent(former, _ -> new ArrayList<>()).add(sought);
      }
    }
    questions.forEach(this::ask);
    onPlaced.accept(placed);
    fail(homeless, new ApiError(ApiError.Code.UNAVAILABLE, "the lane was removed meanwhile"));
  }

  private void ask(int shard, List<Sought> asked) {
    List<JobRef> jobs =
        asked.stream()
            .map(each -> jobOf.apply(each.item))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    rpc.call(
        shard,
        new Request.FindKeys(
            lanes.version(), asked.stream().map(each -> keyOf.apply(each.item)).toList(), jobs),
        0,
        Response.KeysFound.class,
        found -> {
          Streams.forEachPair(
              jobs.stream(),
              found.tallies().stream(),
              (job, tally) -> onExpiries.note(job, shard, tally.mayHaveExpired()));
          take(shard, asked, found.places());
        },
        failure -> {
          List<Sought> open = asked.stream().filter(each -> each.awaited > 0).toList();
          open.forEach(each -> each.awaited = 0);
          fail(open.stream().map(each -> each.item).toList(), failure.toError());
        });
  }

  private void take(int shard, List<Sought> asked, List<Integer> found) {
    ListMultimap<Integer, T> placed = byShard();
    for (int place : found) {
      Sought held = asked.get(place);
      if (held.awaited > 0) {
        held.awaited = 0;
        placed.put(shard, held.item);
      }
    }
    for (Sought each : asked) {
      if (each.awaited > 0 && --each.awaited == 0) {
        placed.put(each.presentShard, each.item);
      }
    }
    onPlaced.accept(placed);
  }

  private void fail(List<T> items, ApiError error) {
    if (!items.isEmpty()) {
      onFailure.accept(items, error);
    }
  }

  private ListMultimap<Integer, T> byShard() {
    return MultimapBuilder.treeKeys().arrayListValues().build();
  }
}
