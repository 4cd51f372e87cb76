package dev.allot.gateway;

import dev.allot.api.Reply;
import dev.allot.api.Waits;
import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.LaneWaits;
import dev.allot.shard.WaitCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Merges the shards' histograms of start waits, for each lane and each group above it. */
final class WaitsReader {
  private WaitsReader() {}

  static void read(Router router, Caller caller, Reply<Waits> reply) {
    Gather.from(
        caller,
        Gather.everyShard(router.view(), new Request.RecentWaits()),
        0,
        Response.Waited.class,
        gather -> {
          List<Waits.Lane> lanes = new ArrayList<>();
          merge(gather.answers(), router.view().charter().lanes())
              .forEach(
                  (path, waits) ->
                      lanes.add(
                          new Waits.Lane(
                              path,
                              waits.count(),
                              waits.percentileMs(50),
                              waits.percentileMs(99))));
          reply.ok(new Waits(lanes, gather.unreachable()));
        });
  }

  private static Map<String, WaitCounts> merge(List<Response.Waited> shards, LaneTree tree) {
    Map<String, WaitCounts> byPath = new TreeMap<>();
    for (Response.Waited shard : shards) {
      for (LaneWaits part : shard.lanes()) {
        if (part.lane() < tree.size()) {
          tree.lineage(part.lane()).stream()
              .map(Lane::path)
              .distinct()
              .forEach(path -> byPath.merge(path, part.waits(), WaitCounts::plus));
        }
      }
    }
    return byPath;
  }
}
