package dev.allot.gateway.pool;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Usage;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FairGate;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.usage.LaneUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sums the shards' usage into each lane's due and received slot-time. */
public final class UsageReader {
  /** A question stays under a millisecond: each step costs a scan, and a decode of every lane. */
  private static final int MAX_STEPS_PER_QUESTION = 20;

  private static final int MAX_LANE_STEPS_PER_QUESTION = 1_000;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;

  /** Reports take turns by their number of steps, so that short ones pass long ones. */
  private final FairGate gate = new FairGate(64 << 20);

  public UsageReader(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  public void read(long sinceMs, int steps, Reply<Usage> reply) {
    if (sinceMs < 1_000 || sinceMs > Duration.ofDays(7).toMillis()) {
      throw ApiException.invalid("since: must be between 1s and 7d");
    }
    if (steps < 1 || steps > Usage.MAX_STEPS) {
      throw ApiException.invalid("steps: must be between 1 and " + Usage.MAX_STEPS);
    }
    long fromMs = loop.wallMs() - sinceMs;
    long stepMs = sinceMs / steps;
    List<Long> times = new ArrayList<>();
    IntStream.range(0, steps).forEach(step -> times.add(fromMs + step * stepMs));
    // A total takes in all that the shards know. A last step that ran on until they answer would be
    // longer than the others, and read as a higher rate.
    times.add(steps == 1 ? Request.UsageBetween.NOW : fromMs + steps * stepMs);

    LaneTree tree = router.view().poolConfig().lanes();
    gate.pass(
        steps,
        2L * Long.BYTES * steps * tree.size(),
        release -> {
          Sums sums = new Sums(tree, steps);
          new Gather<>(rpc, Response.Used.class, sums::add)
              .inTurn(
                  loop,
                  questions(tree, times),
                  unreachable -> {
                    reply.ok(new Usage(fromMs, stepMs, sums.lanes(unreachable), unreachable));
                    release.run();
                  });
        });
  }

  private static List<Gather.Question> questions(LaneTree tree, List<Long> times) {
    List<Gather.Question> questions = new ArrayList<>();
    Gather.byShard(tree.leavesWithin(""))
        .forEach(
            (shard, lanes) -> {
              int steps =
                  Math.clamp(MAX_LANE_STEPS_PER_QUESTION / lanes.size(), 1, MAX_STEPS_PER_QUESTION);
              for (int first = 0; first < times.size() - 1; first += steps) {
                List<Long> some = times.subList(first, Math.min(times.size(), first + steps + 1));
                questions.add(new Gather.Question(shard, new Request.UsageBetween(first, some)));
              }
            });
    return questions;
  }

  private static final class Sums {
    private final LaneTree tree;
    private final int steps;
    private final Map<Long, LaneUsage> byLane = new HashMap<>();

    Sums(LaneTree tree, int steps) {
      this.tree = tree;
      this.steps = steps;
    }

    void add(Response.Used answer) {
      for (LaneUsage part : answer.lanes()) {
        sumOf(part.lane()).add(answer.firstStep(), part);
      }
    }

    /** Every open leaf, and the closed ones that were used. */
    List<Usage.Lane> lanes(List<Integer> unreachable) {
      return tree.leavesWithin("").stream()
          .filter(lane -> lane.open() || byLane.containsKey(lane.serial()))
          .map(lane -> report(lane, !Collections.disjoint(lane.shards(), unreachable)))
          .sorted(Comparator.comparing(Usage.Lane::lane))
          .toList();
    }

    private Usage.Lane report(Lane lane, boolean partial) {
      LaneUsage sum = sumOf(lane.serial());
      sum.settle();
      return new Usage.Lane(
          lane.path(),
          Longs.asList(sum.dueMs()),
          Longs.asList(sum.serviceMs()),
          partial,
          Longs.asList(sum.evictedMs()),
          Longs.asList(requireNonNull(sum.lostMs())));
    }

    private LaneUsage sumOf(long lane) {
      return byLane.computeIfAbsent(lane, _ -> LaneUsage.none(lane, steps));
    }
  }
}
