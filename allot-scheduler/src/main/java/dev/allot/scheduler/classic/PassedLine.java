package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Loop;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Ring;
import dev.allot.task.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a lane's narrow tasks keep starting before a wide one whose turn it is. Room comes
 * free a task at a time, so that would last as long as the backlog, unless room is gathered.
 */
final class PassedLine {
  /** A wide task that finds room by itself in this time idles nothing. */
  private static final long PATIENCE_MS = 2_000;

  /** A worker that has no room for a claim has given it back by then. */
  private static final long COMES_BACK_MS = 2_000;

  /**
   * Permits that are kept bring a peer's room no nearer. So once a task has its permits, it tries
   * for this long, and then rests until it has idled only {@link #IDLED} of the cap.
   */
  private static final long FIRST_TRY_MS = 5_000;

  private static final double IDLED = 0.05;
  private static final long NEVER = Long.MAX_VALUE;

  private final int lane;
  private final Lines lines;
  private final Scheduler pool;
  private final Loop loop;

  private @Nullable Wait wait;

  /** The wait that ended with the latest claim, and goes on if that claim comes back. */
  private @Nullable Wait claimed;

  private long claimedAtMs;
  private LanePartLoad.@Nullable Start untold;

  /** One line's wait, as a series of tries. */
  private static final class Wait {
    final Shape shape;
    final int priority;
    final long sinceWallMs;
    long nextTryAtMs;
    long tryBeganAtMs = NEVER;
    long firstRefusedAtMs = NEVER;
    long tryMs = FIRST_TRY_MS;

    Wait(Backlog.Line line, Loop loop) {
      shape = line.shape();
      priority = line.priority();
      sinceWallMs = loop.wallMs();
      nextTryAtMs = loop.nowMs() + PATIENCE_MS;
    }

    /** Each try is twice as long as the last, so one will outlast the tasks that are in the way. */
    void endTryIfDue(double partOfCap, long nowMs) {
      if (firstRefusedAtMs != NEVER && nowMs - firstRefusedAtMs >= tryMs && partOfCap > IDLED) {
        nextTryAtMs = tryBeganAtMs + (long) ((double) (nowMs - tryBeganAtMs) * partOfCap / IDLED);
        tryBeganAtMs = NEVER;
        firstRefusedAtMs = NEVER;
        tryMs *= 2;
      }
    }
  }

  PassedLine(int lane, Lines lines, Scheduler pool, Loop loop) {
    this.lane = lane;
    this.lines = lines;
    this.pool = pool;
    this.loop = loop;
  }

  /** Call it before the lines are read again. */
  void granted(Backlog.Line line) {
    Shape shape = line.shape();
    untold = new LanePartLoad.Start(line.priority(), shape.equals(Shape.PLAIN) ? null : shape);
    if (wait != null && wait.shape.equals(shape)) {
      claimed = wait;
      claimedAtMs = loop.nowMs();
      wait = null;
    } else if (outrankedBy(line) && line.tasks() > 1) {
      wait = null;
    }
    started(shape, line.priority());
  }

  /** The tasks that pass one may all be on the lane's other shards. */
  void hearStarts() {
    for (LanePartLoad.Start start : pool.load().of(lane).starts) {
      started(requireNonNullElse(start.shape(), Shape.PLAIN), start.priority());
    }
  }

  LanePartLoad.@Nullable Start takeStart() {
    LanePartLoad.Start start = untold;
    untold = null;
    return start;
  }

  void refused(Shape shape) {
    if (claimed != null
        && claimed.shape.equals(shape)
        && loop.nowMs() - claimedAtMs < COMES_BACK_MS) {
      wait = claimed;
      if (wait.tryBeganAtMs != NEVER) {
        wait.firstRefusedAtMs = Math.min(wait.firstRefusedAtMs, loop.nowMs());
      }
      claimed = null;
    }
  }

  /**
   * The line for which room must now be gathered. That idles room, so a lane does it for its
   * longest wait alone, and not while it is well over its due.
   */
  Backlog.@Nullable Line overdue(int cap) {
    Backlog.Line line = wait == null ? null : lines.of(wait.shape);
    if (wait == null || line == null) {
      wait = null;
      return null;
    }
    long limit = line.shape().pinned() ? Math.min(cap, pool.sureShares().pinnedSlots(lane)) : cap;
    wait.endTryIfDue(Math.min(1, (double) lines.width(line) / limit), loop.nowMs());
    LaneLoad load = pool.load().of(lane);
    boolean overdue =
        loop.nowMs() >= wait.nextTryAtMs
            && wait.sinceWallMs <= load.passedSinceMs
            && load.held < pool.load().due(lane) * (1 + Deadlines.PATIENCE) + 1;
    wait.tryBeganAtMs = overdue ? Math.min(wait.tryBeganAtMs, loop.nowMs()) : NEVER;
    wait.firstRefusedAtMs = overdue ? wait.firstRefusedAtMs : NEVER;
    return overdue ? line : null;
  }

  boolean outrankedBy(Backlog.Line line) {
    return wait != null && line.priority() > wait.priority;
  }

  /** {@link Long#MAX_VALUE} if no line is passed, or it rests. */
  long sinceWallMs() {
    return wait == null || loop.nowMs() < wait.nextTryAtMs - PATIENCE_MS ? NEVER : wait.sinceWallMs;
  }

  private void started(Shape shape, int priority) {
    for (Backlog.Line line : lines.all()) {
      if (line.shape().equals(shape) || line.priority() < priority) {
        return;
      }
      if (passes(shape, line)) {
        if (wait == null || outrankedBy(line)) {
          wait = new Wait(line, loop);
        }
        return;
      }
    }
  }

  private boolean passes(Shape shape, Backlog.Line line) {
    Ring.Fit fit = pool.ring().fit(shape);
    // A lane whose share other peers can fill may be due none of the scarce ones.
    return (fit.width() < lines.width(line) || line.shape().needsSeveralDevices())
        && (fit.scarce() || pool.load().dues().roomFor(lane, line.shape()) >= 0.5);
  }
}
