package dev.allot.gateway.pool;

import dev.allot.api.Demand;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.usage.LaneDemand;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums what could start on each shard, and leaves out what a pause or a limit would hold back. */
public final class DemandReader {
  private static final Comparator<Shape> SHAPE_ORDER =
      Comparator.comparingInt(Shape::slots).thenComparing(Shape::toString);

  private record LimitedJob(int lane, @Nullable String job) {}

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;

  public DemandReader(Loop loop, Router router, RpcClient rpc) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  /** The view must have every member. */
  public void read(View whole, Reply<Demand> reply) {
    List<LaneDemand> parts = new ArrayList<>();
    new Gather<>(rpc, Response.Demanded.class, answer -> parts.addAll(answer.lanes()))
        .inTurn(
            loop,
            Gather.everyShard(router.view(), new Request.ReadDemand()),
            unreachable -> reply.ok(new Demand(sum(parts, whole), unreachable)));
  }

  private static List<Demand.OfShape> sum(List<LaneDemand> parts, View view) {
    LaneTree lanes = view.poolConfig().lanes();
    parts.removeIf(part -> part.lane() >= lanes.size());
    // Lanes under one cap take its room in the same order each time, so the answer does not flap.
    parts.sort(Comparator.comparingInt(LaneDemand::lane));
    Map<Integer, Long> usedOfCap = new HashMap<>();
    Map<LimitedJob, Long> usedOfJob = new HashMap<>();
    for (LaneDemand part : parts) {
      part.runningByJob()
          .forEach(
              (job, tasks) ->
                  usedOfJob.merge(new LimitedJob(part.lane(), job), (long) tasks, Long::sum));
      lanes
          .capsOn(part.lane())
          .forEach(cap -> usedOfCap.merge(cap.id(), part.heldSlots(), Long::sum));
    }
    Map<Shape, LaneDemand.Running> running = new TreeMap<>(SHAPE_ORDER);
    parts.stream()
        .flatMap(part -> part.running() == null ? Stream.empty() : part.running().stream())
        .forEach(runs -> running.merge(normalized(runs.shape()), runs, LaneDemand.Running::plus));
    parts.removeIf(part -> view.poolConfig().pauses(part.lane()));

    Map<Shape, OptionalInt> widths = new HashMap<>();
    Function<Shape, OptionalInt> widthOf =
        shape -> widths.computeIfAbsent(shape, _ -> leastWidth(shape, view));
    Map<Shape, Long> counts = new TreeMap<>(SHAPE_ORDER);
    for (LaneDemand part : parts) {
      List<Lane> caps = lanes.capsOn(part.lane());
      for (LaneDemand.Ready line : part.ready()) {
        var job = new LimitedJob(part.lane(), line.job());
        long places =
            line.job() == null ? line.tasks() : line.maxRunning() - usedOfJob.getOrDefault(job, 0L);
        int members = line.shape().members();
        int width = members * widthOf.apply(line.shape()).orElse(line.shape().slots());
        long tasks =
            caps.stream()
                .mapToLong(cap -> (cap.cap() - usedOfCap.getOrDefault(cap.id(), 0L)) / width)
                .reduce(Math.min(line.tasks(), places), Math::min);
        if (tasks > 0) {
          usedOfJob.merge(job, tasks, Long::sum);
          caps.forEach(cap -> usedOfCap.merge(cap.id(), tasks * width, Long::sum));
          // No new worker would help a task that names its machines.
          if (!line.shape().namesItsHosts()) {
            counts.merge(normalized(line.shape()), tasks * members, Long::sum);
          }
        }
      }
    }
    addSlowed(running, view, counts);
    List<Demand.OfShape> shapes = new ArrayList<>();
    counts.forEach(
        (shape, tasks) ->
            shapes.add(
                new Demand.OfShape(
                    shape.slots(),
                    shape.memoryMb(),
                    shape.labels(),
                    shape.devices(),
                    shape.account(),
                    shape.exclusive(),
                    tasks,
                    widthOf.apply(shape).isPresent(),
                    running.containsKey(shape) ? running.get(shape).slowedTasks() : 0)));
    return shapes;
  }

  /**
   * Tasks do not move, so they stay slowed beside a new, idle worker. Idle room is taken off what
   * they lack, or an autoscaler would add workers without end.
   */
  private static void addSlowed(
      Map<Shape, LaneDemand.Running> running, View view, Map<Shape, Long> counts) {
    List<Member> peers = view.members().stream().filter(Member::takesTasks).toList();
    double idle =
        peers.stream().mapToLong(Member::slots).sum()
            - running.values().stream().mapToDouble(LaneDemand.Running::slots).sum();
    for (Map.Entry<Shape, LaneDemand.Running> each : running.entrySet()) {
      Shape shape = each.getKey();
      LaneDemand.Running runs = each.getValue();
      if (runs.slowedTasks() > 0) {
        int width = leastWidth(shape, view).orElse(shape.slots());
        long fitting = peers.stream().filter(shape::fits).mapToLong(Member::slots).sum();
        double room = Math.max(0, Math.min(idle, fitting - runs.slots())) / width;
        double met = Math.min(room, runs.lackingTasks());
        idle -= met * width;
        counts.merge(shape, Math.round(runs.lackingTasks() - met), Long::sum);
      }
    }
  }

  /** Empty if no peer could take it. */
  private static OptionalInt leastWidth(Shape shape, View view) {
    return view.members().stream()
        .filter(peer -> peer.takesTasks() && shape.fits(peer))
        .mapToInt(shape::slotsOn)
        .min();
  }

  /** Tasks that need the same machine count together, however they spelled that. */
  private static Shape normalized(Shape shape) {
    return new Shape(
        shape.slots(),
        shape.labels().stream().sorted().distinct().toList(),
        shape.memoryMb(),
        false,
        new TreeMap<>(shape.devices()),
        shape.account(),
        shape.exclusive(),
        false,
        false,
        null,
        Shape.ANY_LANE,
        null);
  }
}
