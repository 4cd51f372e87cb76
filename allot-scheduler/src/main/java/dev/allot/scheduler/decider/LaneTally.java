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
import org.jspecify.annotations.Nullable;

/** One lane's tasks, summed over its shards' reports and the grants that are on their way. */
final class LaneTally {
  /** A shard with anything to tell reports each second. */
  private static final long FRESH_MS = 3_000;

  /** So many shapes are at the front even if they are alike. */
  private static final int LEAST_IN_FRONT = 4;

  private static final int MOST_IN_FRONT = 16;

  final Map<Integer, PartState> parts = new TreeMap<>();

  /** In the order of their turns. */
  final List<ShapeQueue> queues = new ArrayList<>();

  /**
   * Those whose tasks may start next. Any other waits behind one of these that needs no more, so
   * the work of a decision does not grow with the number of shapes.
   */
  final List<ShapeQueue> front = new ArrayList<>();

  private final Map<Shape, ShapeQueue> byShape = new HashMap<>();

  /** The slots that its tasks are given, or use all the same. */
  double served;

  /** Those that they would take at full speed. */
  double held;

  /** Those that count against caps. */
  long claimed;

  long neverSlowedClaimed;

  /** The part of {@link #held} that cannot be slowed. */
  double heldFast;

  /** How many its shards have reported as ended. */
  long runs;

  private long takenRuns;

  /** What it last counted by; null if a part has changed since. Each view has a new ring. */
  private @Nullable Ring countedOn;

  /** See {@link #findOverdue}. */
  @Nullable ShapeQueue overdue;

  boolean post(PeerId from, PartReport report, long nowMs) {
    countedOn = null;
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
    long more = runs - takenRuns;
    takenRuns = runs;
    return more;
  }

  /** For how long its oldest task has been at work; 0 if it has none, or before level 8. */
  long oldestMs(long nowMs) {
    long oldestMs = 0;
    for (PartState part : parts.values()) {
      oldestMs = Math.max(oldestMs, part.oldestMs(nowMs));
    }
    return oldestMs;
  }

  void sent(PartState part, PartOrder order, long nowMs) {
    countedOn = null;
    part.sent(order, nowMs);
  }

  boolean allSilent(long nowMs) {
    return parts.values().stream().allMatch(part -> silent(part, nowMs));
  }

  private static boolean silent(PartState part, long nowMs) {
    return nowMs - part.heardAtMs > FRESH_MS + part.slackMs;
  }

  void forgetSilent(long nowMs) {
    countedOn = null;
    parts.values().removeIf(part -> silent(part, nowMs));
    parts.values().forEach(part -> part.lapse(nowMs));
  }

  void count(Ring ring, LaneSettings settings, long nowMs) {
    if (ring == countedOn) {
      return;
    }
    countedOn = ring;
    for (ShapeQueue queue : queues) {
      queue.waitsSinceMs = queue.tasks == 0 ? nowMs : queue.waitsSinceMs;
      queue.idleSinceMs = queue.tasks == 0 || queue.claimed > 0 ? nowMs : queue.idleSinceMs;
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
    heldFast = 0;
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
      heldFast += queue.slowable ? 0 : queue.held;
      claimed += queue.claimed;
      neverSlowedClaimed += queue.shape.neverSlowed() ? queue.claimed : 0;
    }
    queues.sort(ShapeQueue.TURNS);
    overdue = findOverdue(nowMs);
    chooseFront();
  }

  /**
   * The shape that higher priorities have passed for too long, though they do not need its scarce
   * peers. It keeps its place in the lane, so it holds none of them back.
   */
  private @Nullable ShapeQueue findOverdue(long nowMs) {
    ShapeQueue oldest = null;
    for (ShapeQueue queue : queues) {
      if (queue.grantable
          && queue.fit.scarce()
          && nowMs - queue.waitsSinceMs >= ShapeQueue.OVERDUE_MS
          && (oldest == null || queue.waitsSinceMs < oldest.waitsSinceMs)
          && queues.stream().anyMatch(other -> other.tasks > 0 && other.priority > queue.priority)
          && queues.stream().noneMatch(other -> other.outranksOnPeersOf(queue))) {
        oldest = queue;
      }
    }
    return oldest;
  }

  private void chooseFront() {
    front.clear();
    for (ShapeQueue queue : queues) {
      if (queue == overdue) {
        queue.first = true;
        front.add(queue);
      } else if (queue.tasks > 0 && (front.size() < LEAST_IN_FRONT || addsToFront(queue))) {
        front.add(queue);
      } else {
        queue.grantable = false;
      }
    }
    for (ShapeQueue queue : front) {
      queue.first |= queue.claimed == 0 && queue.priority > front.getLast().priority;
    }
  }

  /** A full front gives up its last place to a shape that needs less than the one there. */
  private boolean addsToFront(ShapeQueue queue) {
    for (ShapeQueue before : front) {
      if (before.needsNoMoreThan(queue) && (before.grantable || !queue.grantable)) {
        return false;
      }
    }
    if (front.size() == MOST_IN_FRONT
        && front.getLast() != overdue
        && queue.needsNoMoreThan(front.getLast())) {
      front.removeLast().grantable = false;
    }
    return front.size() < MOST_IN_FRONT;
  }

  /** Whether this shape must make way for one that meets the test. */
  boolean anyFirstBefore(ShapeQueue queue, Predicate<ShapeQueue> test) {
    for (ShapeQueue before : front) {
      if (before == queue) {
        break;
      }
      if (before.first && test.test(before)) {
        return true;
      }
    }
    return false;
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

  /** It goes by the reports, so that a new decider knows before it has counted. */
  boolean hasGang() {
    for (PartState part : parts.values()) {
      if (part.hasGang) {
        return true;
      }
    }
    return false;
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
      queue.idleSinceMs = nowMs;
      queues.add(queue);
      byShape.put(shape, queue);
    }
    return queue;
  }
}
