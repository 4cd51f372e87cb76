package dev.allot.scheduler.decider;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Backlog;
import dev.allot.task.Shape;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a decider knows of one shard: its last report, and the orders that it has yet to obey. */
final class PartState {
  /** An order that has not been obeyed by then is taken to be lost. */
  private static final long ORDER_LAPSES_MS = 1_500;

  private static final long LATE_MS = 250;
  private static final long AVOIDED_MS = 300;

  final int shard;
  PeerId owner;
  PartReport report;
  long heardAtMs;

  /** Since it was last granted a start, or last had no task waiting. */
  long waitsSinceMs;

  PartOrder.@Nullable Budget budget;
  long budgetAtMs;

  /** By how much its next report may be late, by any budget that it may be following. */
  long slackMs;

  /** Its owner has changed or is late with an answer, so a grant would probably waste its room. */
  boolean doubted;

  boolean hasGang;

  private final Deque<Sent> unobeyed = new ArrayDeque<>();

  // Sums over those. Thousands may be on their way, and they are counted at each further grant.
  private final Map<Shape, Granted> granted = new LinkedHashMap<>();
  private long delegatedMs;

  private final Map<PeerId, Long> avoidedUntilMs = new HashMap<>();
  private final Map<Shape, PartReport.OfShape> byShape = new HashMap<>();

  private record Sent(PartOrder order, long atMs) {}

  private record Granted(long tasks, long slots) {
    static final Granted NONE = new Granted(0, 0);

    @Nullable Granted plus(Granted more) {
      return tasks + more.tasks == 0 ? null : new Granted(tasks + more.tasks, slots + more.slots);
    }
  }

  PartState(PeerId owner, PartReport report, long nowMs) {
    shard = report.shard();
    this.owner = owner;
    this.report = report;
    heardAtMs = nowMs;
    waitsSinceMs = nowMs;
    readReport();
  }

  /** Answers false for a report that a later one has overtaken. */
  boolean post(PeerId from, PartReport next, long nowMs) {
    if (from.equals(owner) && next.serial() <= report.serial()) {
      return false;
    }
    budget = from.equals(owner) && next.obeyed() > 0 ? budget : null;
    if (!from.equals(owner)) {
      forget(_ -> true);
    }
    doubted = false;
    slackMs = budget == null ? 0 : budget.restOrNone().slackMs();
    waitsSinceMs = report.waitingTasks() == 0 ? nowMs : waitsSinceMs;
    owner = from;
    report = next;
    heardAtMs = nowMs;
    forget(sent -> sent.order.serial() <= next.obeyed());
    readReport();
    return true;
  }

  /** Whether the shard has since had another owner, or followed another decider. */
  boolean brokenOffBy(PeerId from, PartReport next) {
    return !from.equals(owner)
        || (next.serial() > report.serial() && next.obeyed() == 0 && report.obeyed() > 0);
  }

  private void readReport() {
    byShape.clear();
    hasGang = false;
    for (PartReport.OfShape each : report.shapes()) {
      byShape.put(each.shape(), each);
      hasGang |= each.shape().isGang();
    }
    report.avoid().forEach(worker -> avoidedUntilMs.put(worker, heardAtMs + AVOIDED_MS));
  }

  boolean avoids(PeerId worker, long nowMs) {
    return !avoidedUntilMs.isEmpty() && avoidedUntilMs.getOrDefault(worker, Long.MIN_VALUE) > nowMs;
  }

  void sent(PartOrder order, long nowMs) {
    unobeyed.add(new Sent(order, nowMs));
    count(order, 1);
  }

  private void forget(Predicate<Sent> which) {
    for (Sent sent : unobeyed) {
      if (which.test(sent)) {
        count(sent.order, -1);
      }
    }
    unobeyed.removeIf(which);
  }

  private void count(PartOrder order, long sign) {
    delegatedMs += sign * order.delegateMs();
    PartOrder.Grant grant = order.grant();
    if (grant != null) {
      granted.merge(grant.shape(), new Granted(sign, sign * grant.slots()), Granted::plus);
    }
  }

  /** An idle shard acknowledges nothing, so only a later report shows that allowance was lost. */
  void lapse(long nowMs) {
    forget(sent -> (sent.order.grant() == null ? heardAtMs : nowMs) - sent.atMs > ORDER_LAPSES_MS);
    for (Sent sent : unobeyed) {
      doubted |= sent.order.grant() != null && nowMs - Math.max(sent.atMs, heardAtMs) > LATE_MS;
    }
    avoidedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
  }

  /** The slots of the grants that its report does not count yet. */
  void forEachGranted(ObjLongConsumer<Shape> action) {
    granted.forEach((shape, sum) -> action.accept(shape, sum.slots));
  }

  /** The part of those for which it has no task left, as it started them within its budget. */
  long overtakenSlots(Shape shape) {
    Granted sum = granted.getOrDefault(shape, Granted.NONE);
    long overtaken = sum.tasks - toldTasks(shape);
    return overtaken > 0 ? sum.slots * overtaken / sum.tasks : 0;
  }

  PartReport.@Nullable OfShape of(Shape shape) {
    return byShape.get(shape);
  }

  /** Those that could start, and have not been granted. */
  long tasks(Shape shape) {
    return Math.max(0, toldTasks(shape) - granted.getOrDefault(shape, Granted.NONE).tasks);
  }

  /** Whether its next task is of another job than the other's next, and one that runs fewer. */
  boolean hasNeedierJobThan(PartState other, Shape shape) {
    Backlog.NextJob own = requireNonNull(of(shape)).job();
    Backlog.NextJob theirs = requireNonNull(other.of(shape)).job();
    return own != null
        && theirs != null
        && own.name() != theirs.name()
        && own.running() + granted.getOrDefault(shape, Granted.NONE).tasks
            < theirs.running() + other.granted.getOrDefault(shape, Granted.NONE).tasks;
  }

  private long toldTasks(Shape shape) {
    PartReport.OfShape told = of(shape);
    return told == null ? 0 : told.tasks();
  }

  /**
   * Grants would only lengthen a congested shard's queues, so it goes by its budget alone. That
   * needs a budget, and running tasks whose slots it can refill, unless its pace allows none.
   */
  boolean takesGrants(ShapeQueue queue) {
    boolean refillsItself =
        report.congested()
            && queue.budgeted
            && budget != null
            && budget.slots() > 0
            && heldSlots() >= Math.min(1, budget.pacedSlots() - 0.5);
    return !doubted && !refillsItself && tasks(queue.shape) > 0;
  }

  double heldSlots() {
    double held = 0;
    for (PartReport.OfShape each : report.shapes()) {
      held += each.held();
    }
    for (Granted sum : granted.values()) {
      held += (double) sum.slots;
    }
    return held;
  }

  long oldestMs(long nowMs) {
    long toldMs = requireNonNullElse(report.oldestMs(), 0L);
    return toldMs == 0 ? 0 : toldMs + nowMs - heardAtMs;
  }

  /** The lane's balance in this shard's ledger, as it should be by now. */
  double lagMs(long nowMs) {
    double lagMs =
        (double) report.lagMs() - (report.serving() + report.gained()) * (nowMs - heardAtMs);
    return lagMs + (double) delegatedMs;
  }
}
