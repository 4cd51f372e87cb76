package dev.allot.gateway.pool;

import dev.allot.api.Reply;
import dev.allot.api.Waits;
import dev.allot.env.Loop;
import dev.allot.gateway.Gather;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.usage.LaneWaits;
import dev.allot.shard.usage.WaitCounts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges the shards' histograms of start waits, for each lane and each group above it. */
public final class WaitsReader {
  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;

  public WaitsReader(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  public void read(Reply<Waits> reply) {
    Map<String, WaitCounts> byPath = new HashMap<>();
    new Gather<>(rpc, Response.Waited.class, answer -> merge(answer, byPath))
        .inTurn(
            loop,
            Gather.everyShard(router.view(), new Request.RecentWaits()),
            unreachable -> reply.ok(new Waits(lanesOf(byPath), unreachable)));
  }

  private void merge(Response.Waited answer, Map<String, WaitCounts> byPath) {
    LaneTree tree = router.view().charter().lanes();
    for (LaneWaits part : answer.lanes()) {
      if (part.lane() < tree.size()) {
        tree.pathsTo(part.lane())
            .forEach(path -> byPath.merge(path, part.waits(), WaitCounts::plus));
      }
    }
  }

  private static List<Waits.Lane> lanesOf(Map<String, WaitCounts> byPath) {
    List<Waits.Lane> lanes = new ArrayList<>();
    byPath.forEach(
        (path, waits) ->
            lanes.add(
                new Waits.Lane(
                    path, waits.count(), waits.percentileMs(50), waits.percentileMs(99))));
    lanes.sort(Comparator.comparing(Waits.Lane::lane));
    return lanes;
  }
}
