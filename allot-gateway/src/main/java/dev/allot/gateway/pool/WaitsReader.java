package dev.allot.gateway.pool;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Waits;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.WaitCounts;
import dev.allot.shard.usage.LaneWaits;
import dev.allot.shard.usage.StepWaits;
import dev.allot.shard.usage.WaitGrain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Merges the shards' histograms of start waits, for each lane and each group above it. */
public final class WaitsReader {
  /** Each step costs a shard a read, and a decode of every lane. */
  private static final int MAX_STEPS_PER_QUESTION = 32;

  private static final int MAX_LANE_STEPS_PER_QUESTION = 1_000;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;

  public WaitsReader(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void read(Reply<Waits> reply) {
    Map<String, WaitCounts> byPath = new HashMap<>();
    new Gather<>(rpc, Response.Waited.class, answer -> merge(answer, byPath))
        .inTurn(
            loop,
            Gather.everyShard(router.view(), new Request.RecentWaits()),
            unreachable -> reply.ok(new Waits(lanesOf(byPath), unreachable, null)));
  }

  /** Reads the stored waits of the lanes at or under a path, in whole steps. */
  public void readSince(String path, long sinceMs, Reply<Waits> reply) {
    if (sinceMs < 1_000 || sinceMs > WaitGrain.HOUR.keptMs) {
      throw ApiException.invalid("since: must be between 1s and 7d");
    }
    fresh.withLeaves(
        path,
        reply,
        leaves -> {
          Period period = new Period(path, leaves, sinceMs);
          new Gather<>(rpc, Response.WaitedInSteps.class, period::add)
              .inTurn(loop, period.questions(), unreachable -> reply.ok(period.sums(unreachable)));
        });
  }

  private final class Period {
    private final LaneTree tree = router.view().poolConfig().lanes();
    private final String path;
    private final List<Lane> leaves;
    private final WaitGrain grain;
    private final long firstStep;
    private final long endStep;
    private final Map<Long, WaitCounts> bySerial = new HashMap<>();
    private final Map<Long, WaitCounts> byStep = new HashMap<>();

    Period(String path, List<Lane> leaves, long sinceMs) {
      this.path = path;
      this.leaves = leaves;
      grain = sinceMs <= WaitGrain.MINUTE.keptMs ? WaitGrain.MINUTE : WaitGrain.HOUR;
      firstStep = grain.stepAt(loop.wallMs() - sinceMs);
      endStep = grain.stepAt(loop.wallMs()) + 1;
      leaves.forEach(leaf -> bySerial.put(leaf.serial(), WaitCounts.NONE));
    }

    List<Gather.Question> questions() {
      List<Gather.Question> questions = new ArrayList<>();
      Gather.byShard(leaves)
          .forEach(
              (shard, lanes) -> {
                int most =
                    Math.clamp(
                        MAX_LANE_STEPS_PER_QUESTION / lanes.size(), 1, MAX_STEPS_PER_QUESTION);
                for (long step = firstStep; step < endStep; step += most) {
                  int steps = (int) Math.min(most, endStep - step);
                  questions.add(
                      new Gather.Question(shard, new Request.PastWaits(grain, step, steps)));
                }
              });
      return questions;
    }

    void add(Response.WaitedInSteps answer) {
      for (StepWaits row : answer.steps()) {
        for (StepWaits.OfLane lane : row.lanes()) {
          if (bySerial.containsKey(lane.serial())) {
            bySerial.merge(lane.serial(), lane.waits(), WaitCounts::plus);
            byStep.merge(row.step(), lane.waits(), WaitCounts::plus);
          }
        }
      }
    }

    Waits sums(List<Integer> unreachable) {
      Map<String, WaitCounts> byPath = new HashMap<>();
      for (Lane leaf : leaves) {
        WaitCounts waits = bySerial.getOrDefault(leaf.serial(), WaitCounts.NONE);
        tree.pathsTo(leaf.id()).stream()
            .filter(above -> waits.count() > 0 && Lane.within(above, path))
            .forEach(above -> byPath.merge(above, waits, WaitCounts::plus));
      }
      List<Waits.Step> steps = LongStream.range(firstStep, endStep).mapToObj(this::step).toList();
      var history = new Waits.History(firstStep * grain.stepMs, grain.stepMs, steps);
      return new Waits(lanesOf(byPath), unreachable, history);
    }

    private Waits.Step step(long step) {
      WaitCounts waits = byStep.get(step);
      return waits == null
          ? new Waits.Step(0, null, null)
          : new Waits.Step(waits.count(), waits.percentileMs(50), waits.percentileMs(99));
    }
  }

  private void merge(Response.Waited answer, Map<String, WaitCounts> byPath) {
    LaneTree tree = router.view().poolConfig().lanes();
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
