package dev.allot.scheduler.classic;

import dev.allot.meter.Meter;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.LaneSettings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Shares;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a lane part's lines its deadline. That is the one that the part's allowance earns,
 * unless the task would take more than the lane is due of something that cannot be squeezed.
 */
final class LineOrder {
  /** By then gossip has told the lanes that gave up room under a cap, and told of their wants. */
  private static final long LENDS_AFTER_MS = 1_500;

  private final int shard;
  private final int lane;
  private final Meter meter;
  private final Allowance allowance;
  private final Lines lines;
  private final Scheduler pool;
  private final Quota quota = new Quota();

  private LaneSettings rules = LaneSettings.UNKNOWN;
  private @Nullable LanePartLoad echo;
  private boolean holdsFast;
  private long lendsInMs;
  private float earnedMs = Float.MAX_VALUE;

  LineOrder(int shard, int lane, Meter meter, Allowance allowance, Lines lines, Scheduler pool) {
    this.shard = shard;
    this.lane = lane;
    this.meter = meter;
    this.allowance = allowance;
    this.lines = lines;
    this.pool = pool;
  }

  void follow(PoolLoad load, LaneSettings now, long wallMs) {
    rules = now;
    echo = load.of(shard, lane);
    quota.follow(load, shard, lane, rules, wallMs);
  }

  /** {@code lacksPermits} says that they would not do for any of its tasks. */
  void tick(long elapsedMs, boolean lacksPermits) {
    boolean waitsAtCap = lacksPermits && pool.load().of(lane).obstacle == Obstacle.CAP;
    lendsInMs = waitsAtCap ? LENDS_AFTER_MS : Math.max(0, lendsInMs - elapsedMs);
    holdsFast =
        !meter.activeSlots().isEmpty()
            && (rules.capped()
                || !rules.maySlow()
                || meter.inTheWay()
                || meter.activeSlots().elementSet().stream().anyMatch(Shape::holdsDevices));
    quota.tick(pool.load(), lane, Math.max(1, lines.widestSlots(_ -> true)), elapsedMs);
  }

  /** Call it when the part's allowance or claims have changed. */
  void refresh() {
    earnedMs = allowance.deadlineMs();
  }

  /** The deadline by allowance alone. */
  float earnedMs() {
    return earnedMs;
  }

  /** Whether it runs tasks that a lender cannot squeeze. */
  boolean holdsFast() {
    return holdsFast;
  }

  /** Where permits are the limit, the order is kept in handing those out. Each is due a slot. */
  float forSlotMs(Backlog.Line line) {
    boolean permitted =
        pool.load().atLimit(lane)
            && Double.isInfinite(pool.load().dues().roomFor(lane, line.shape()));
    return permitted ? Math.min(-Deadlines.MARGIN_MS, forPermitMs(line)) : forPermitMs(line);
  }

  float forPermitMs(Backlog.Line line) {
    boolean spared = pool.load().dues().spares(lane, line.shape());
    if (hasQuota(line) && !spared) {
      float laneMs = allowance.laneDeadlineMs();
      if (withinQuota(line)) {
        return Math.min(allowance.starved() ? -Deadlines.MARGIN_MS : 0, laneMs);
      }
      return quota.passedOver() && meter.claimedSlots() == 0
          ? Deadlines.inTurn(laneMs, pool.load().due(lane) >= rules.cap() - Shares.ROUNDING)
          : Deadlines.borrowing(laneMs);
    }
    // What cannot be squeezed lies unevenly on a lane's shards, and must not hold the rest up.
    float ownMs = holdsFast ? Math.min(earnedMs, allowance.laneDeadlineMs()) : earnedMs;
    // Each part can pay for one slot of a wide task long before the lane can pay for all of them.
    if (lines.width(line) > 1 && laneHoldsItsShare()) {
      ownMs = Math.max(ownMs, allowance.laneDeadlineMs());
    }
    // All such tasks are due a slot, as they would be if their lane had no other queue.
    if (spared) {
      ownMs =
          Deadlines.pays(allowance.laneDeadlineMs())
              ? Math.min(ownMs, -Deadlines.MARGIN_MS)
              : ownMs;
    }
    // A lane whose share other peers can fill only borrows the scarce ones.
    boolean due = pool.load().dues().roomFor(lane, line.shape()) >= 0.5;
    return due ? ownMs : Deadlines.borrowing(ownMs);
  }

  /**
   * When many tasks end at once, their lane gives up too much of a cap until gossip tells it so. A
   * lane that has waited for that room must not borrow the rest meanwhile, if it cannot return it.
   */
  boolean leavesRoomInCap(Backlog.Line line) {
    return lendsInMs > 0
        && hasQuota(line)
        && !pool.load().dues().spares(lane, line.shape())
        && !withinQuota(line);
  }

  boolean hasQuota(Backlog.Line line) {
    return (rules.capped() || !rules.slowable(line.shape()) || meter.inTheWay()) && runsLong();
  }

  /** A part that kept to a quota while its siblings did not would never get its first turn. */
  boolean runsLong() {
    boolean untried = meter.endedAtWallMs() == 0 && meter.claimedSlots() == 0;
    return untried ? !pool.load().of(lane).brief : meter.runsLong();
  }

  private boolean laneHoldsItsShare() {
    return !allowance.modest()
        && pool.load().of(lane).held + meter.heldSlots() > 0
        && !Deadlines.pays(allowance.laneDeadlineMs());
  }

  private boolean withinQuota(Backlog.Line line) {
    PoolLoad load = pool.load();
    Shape shape = line.shape();
    Ring.Fit fit = lines.fit(line);
    double entitled = allowance.entitlement() / fit.scarcity();
    boolean trickle = meter.activeSlots().isEmpty() && (line.tasks() - 1) * fit.width() < entitled;
    // A trickle must not wait for gossip, and permits limit what asks never to be slowed.
    if (!load.backlogged(lane) && (trickle || (shape.pinned() && !fit.scarce()))) {
      return true;
    }
    double due = load.backlogged(lane) ? load.allowed(lane) : Math.max(load.due(lane), entitled);
    // Rounding would give nothing, for ever, to a lane that is due a small part of one task.
    if (due > 0 && allowance.starved() && quota.firstInLine()) {
      return true;
    }
    double unheard = meter.heldSlots() - (echo == null ? 0 : echo.held());
    long unheardOfShape = meter.activeSlots().count(shape) - (echo == null ? 0 : echo.held(shape));
    return quota.admits(fit.width(), due - load.of(lane).held, unheard)
        && quota.admits(fit.width(), load.dues().roomFor(lane, shape), (double) unheardOfShape);
  }
}
