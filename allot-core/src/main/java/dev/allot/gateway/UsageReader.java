package dev.allot.gateway;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Usage;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.UsageSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Sums the shards' usage samples into each lane's due and received slot-time. */
final class UsageReader {
  private static final int MAX_STEPS = 120;

  private UsageReader() {}

  static void read(
      Router router, Caller caller, long nowMs, long sinceMs, int steps, Reply<Usage> reply) {
    if (sinceMs < 1_000 || sinceMs > Duration.ofDays(7).toMillis()) {
      throw ApiException.invalid("since: must be between 1s and 7d");
    }
    if (steps < 1 || steps > MAX_STEPS) {
      throw ApiException.invalid("steps: must be between 1 and " + MAX_STEPS);
    }
    long fromMs = nowMs - sinceMs;
    long stepMs = sinceMs / steps;
    List<Long> times = LongStream.range(0, steps).mapToObj(step -> fromMs + step * stepMs).toList();
    Gather.from(
        caller,
        Gather.everyShard(router.view(), new Request.UsageAt(times)),
        0,
        Response.Sampled.class,
        gather -> {
          Map<String, Totals> byLane =
              sum(gather.answers(), router.view().charter().lanes(), steps);
          List<Usage.Lane> lanes = new ArrayList<>();
          byLane.forEach(
              (path, totals) ->
                  lanes.add(new Usage.Lane(path, rises(totals.dueMs), rises(totals.serviceMs))));
          reply.ok(new Usage(fromMs, stepMs, lanes, gather.unreachable()));
        });
  }

  private static Map<String, Totals> sum(List<Response.Sampled> shards, LaneTree tree, int steps) {
    Map<String, Totals> byLane = new TreeMap<>();
    tree.leavesWithin("").stream()
        .filter(Lane::open)
        .forEach(lane -> byLane.put(lane.path(), new Totals(steps)));
    for (Response.Sampled shard : shards) {
      for (int step = 0; step <= steps; step++) {
        for (UsageSample.Total total : shard.samples().get(step).lanes()) {
          if (total.lane() < tree.size()) {
            Totals totals =
                byLane.computeIfAbsent(tree.get(total.lane()).path(), _ -> new Totals(steps));
            totals.dueMs[step] += total.dueMs();
            totals.serviceMs[step] += total.serviceMs();
          }
        }
      }
    }
    return byLane;
  }

  /** A step can be negative: what a lost run had been metered is taken back. */
  private static List<Long> rises(long[] totals) {
    return IntStream.range(1, totals.length)
        .mapToObj(step -> totals[step] - totals[step - 1])
        .toList();
  }

  private static final class Totals {
    final long[] dueMs;
    final long[] serviceMs;

    Totals(int steps) {
      dueMs = new long[steps + 1];
      serviceMs = new long[steps + 1];
    }
  }
}
