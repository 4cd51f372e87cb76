package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Ring;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** One lane's tasks, summed over its shards' reports and the grants that are on their way. */
final class LaneTally {
  /** A shard with anything to tell reports each second. */
  private static final long FRESH_MS = 3_000;

  final Map<Integer, PartState> parts = new TreeMap<>();

  /** In the order of their turns. */
  final List<ShapeQueue> queues = new ArrayList<>();

  private final Map<Shape, ShapeQueue> byShape = new HashMap<>();

  /** The slots that its tasks are given, or use all the same. */
  double served;

  /** Those that they would take at full speed. */
  double held;

  /** Those that count against caps. */
  long claimed;

  long neverSlowedClaimed;

  private long runs;

  boolean post(PeerId from, PartReport report, long nowMs) {
    PartState part = parts.get(report.shard());
    if (part == null) {
      parts.put(report.shard(), new PartState(from, report, nowMs));
      return true;
    }
    // A new owner counts from nothing.
    long before = from.equals(part.owner) ? part.report.runs() : 0;
    boolean fresh = part.post(from, report, nowMs);
    runs += fresh ? Math.max(0, report.runs() - before) : 0;
    return fresh;
  }

  /** The runs that its shards have reported as ended since the last call. */
  long takeRuns() {
    long taken = runs;
    runs = 0;
    return taken;
  }

  void forgetSilent(long nowMs) {
    parts.values().removeIf(part -> nowMs - part.heardAtMs > FRESH_MS);
    parts.values().forEach(part -> part.lapse(nowMs));
  }

  void count(Ring ring, LaneSettings settings, long nowMs) {
    for (ShapeQueue queue : queues) {
      queue.waitsSinceMs = queue.tasks == 0 ? nowMs : queue.waitsSinceMs;
      queue.first &= queue.tasks > 0;
      queue.tasks = 0;
      queue.claimed = 0;
      queue.overtaken = 0;
      queue.held = 0;
    }
    served = 0;
    for (PartState part : parts.values()) {
      served += part.report.serving() + part.report.gained();
      for (PartReport.OfShape told : part.report.shapes()) {
        add(queueOf(told.shape(), ring, nowMs), told, part.tasks(told.shape()));
      }
      part.forEachGranted(
          (shape, slots) -> {
            ShapeQueue queue = queueOf(shape, ring, nowMs);
            queue.claimed += slots;
            queue.overtaken += part.overtakenSlots(shape);
            queue.held += (double) slots;
            served += (double) slots;
          });
    }
    if (queues.removeIf(ShapeQueue::unused)) {
      byShape.values().removeIf(ShapeQueue::unused);
    }
    held = 0;
    claimed = 0;
    neverSlowedClaimed = 0;
    for (ShapeQueue queue : queues) {
      queue.fit = ring.fit(queue.shape);
      queue.slowable = settings.slowable(queue.shape);
      queue.tasks = queue.fit.peers() == 0 ? 0 : queue.tasks;
      queue.budgeted = queues.size() == 1 && Budgets.cover(queue.shape, queue.fit, settings);
      queue.grantable = false;
      for (PartState part : parts.values()) {
        queue.grantable = queue.grantable || (queue.tasks > 0 && part.takesGrants(queue));
      }
      held += queue.held;
      claimed += queue.claimed;
      neverSlowedClaimed += queue.shape.neverSlowed() ? queue.claimed : 0;
    }
    queues.sort(ShapeQueue.TURNS);
  }

  /** The sum of its balances in the shards' ledgers. */
  double lagMs(long nowMs) {
    double lagMs = 0;
    for (PartState part : parts.values()) {
      lagMs += part.lagMs(nowMs);
    }
    return lagMs;
  }

  long briefSlots(Predicate<ShapeQueue> which) {
    return queues.stream()
        .filter(which.and(ShapeQueue::brief))
        .mapToLong(queue -> queue.claimed)
        .sum();
  }

  boolean congested() {
    return parts.values().stream().anyMatch(part -> part.report.congested());
  }

  boolean slowable() {
    return queues.stream().allMatch(queue -> queue.slowable);
  }

  double sum(ToDoubleFunction<PartReport> figure) {
    double sum = 0;
    for (PartState part : parts.values()) {
      sum += figure.applyAsDouble(part.report);
    }
    return sum;
  }

  private static void add(ShapeQueue queue, PartReport.OfShape told, long tasks) {
    if (tasks > 0 && (queue.tasks == 0 || told.priority() > queue.priority)) {
      queue.priority = told.priority();
      queue.point = told.point();
    }
    queue.tasks += tasks;
    queue.claimed += told.claimed();
    queue.held += told.held();
    if (told.usualMs() > 0) {
      queue.usualMs = queue.usualMs == 0 ? told.usualMs() : (queue.usualMs + told.usualMs()) / 2;
    }
  }

  private ShapeQueue queueOf(Shape shape, Ring ring, long nowMs) {
    ShapeQueue queue = byShape.get(shape);
    if (queue == null) {
      queue = new ShapeQueue(shape, ring.fit(shape));
      queue.waitsSinceMs = nowMs;
      queues.add(queue);
      byShape.put(shape, queue);
    }
    return queue;
  }
}
