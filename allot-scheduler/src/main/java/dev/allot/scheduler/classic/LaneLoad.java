package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNullElse;

import dev.allot.scheduler.Ring;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.scheduler.Shares;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One lane's load, summed over its parts. {@link LanePartLoad} explains the figures. */
final class LaneLoad {
  static final LaneLoad NONE = new LaneLoad();

  double serving;
  double gained;
  double held;
  double sureUse;
  double slowed;
  final Set<Integer> lenders = new TreeSet<>();
  final List<Shape> blocked = new ArrayList<>(0);
  final List<LanePartLoad.Start> starts = new ArrayList<>(0);
  long suspended;
  long demand;
  long waitingTasks;
  long passedSinceMs = Long.MAX_VALUE;
  long lagMs;
  boolean congested;
  boolean holdsFast;
  boolean brief;
  boolean debtor;
  boolean overdrawn;
  @Nullable Obstacle obstacle;
  Map<Shape, ShapeDemand> special = Map.of();

  /** What it serves, as a mean over a few reports. */
  double steadyServing;

  /** The wall time since which some of its tasks have been slowed. */
  long slowedSinceMs;

  /** The wall time at which it last woke on a shard, or one of its tasks ended. */
  long movedAtMs;

  /** The wall time since which it has had an obstacle, and been given less than its due. */
  long heldUpSinceMs = Long.MAX_VALUE;

  void add(LanePartLoad load) {
    movedAtMs = Math.max(movedAtMs, load.held() > 0 ? load.waitsSinceMs() : 0);
    serving += load.serving();
    steadyServing = serving;
    gained += load.gained();
    held += load.held();
    sureUse += load.sureUse();
    slowed += load.slowed();
    if (load.lender() >= 0 && load.slowed() > Shares.ROUNDING) {
      lenders.add(load.lender());
    }
    if (load.start() != null) {
      starts.add(load.start());
    }
    suspended += load.suspended();
    demand += load.demand();
    waitingTasks += load.waitingTasks();
    passedSinceMs = Math.min(passedSinceMs, load.passedSinceMs());
    lagMs += load.lagMs();
    congested |= load.congested();
    holdsFast |= load.holdsFast();
    brief |= load.brief();
    debtor |= load.debtor();
    overdrawn |= load.overdrawn();
    if (load.obstacle() != null) {
      load.wants().forEach(want -> blocked.add(requireNonNullElse(want.shape(), Shape.PLAIN)));
    }
    obstacle = obstacle == null ? load.obstacle() : obstacle;
    for (ShapeDemand part : load.special()) {
      special = special.isEmpty() ? new LinkedHashMap<>() : special;
      special.merge(part.shape(), part, ShapeDemand::plus);
    }
  }

  /** Whether it waits to start more tasks that a lender cannot squeeze. */
  boolean grabs() {
    return holdsFast && waitingTasks > 0;
  }

  boolean active() {
    return serving + held > 0 || demand > 0;
  }

  /** The part of its running tasks' slots that they are not given. */
  double slowedPart() {
    return slowed > Shares.ROUNDING ? slowed / (slowed + serving) : 0;
  }

  /** Tasks that are never slowed are demand only as far as they fit in this many slots. */
  double demandWithin(long pinnedSlots, Ring ring) {
    long pinned = 0;
    int width = Integer.MAX_VALUE;
    for (ShapeDemand part : special.values()) {
      if (part.shape().pinned()) {
        pinned += part.slots();
        width = Math.min(width, ring.fit(part.shape()).width());
      }
    }
    long most = pinned == 0 ? 0 : Math.max(1, pinnedSlots / width) * width;
    return (double) (demand - Math.max(0, pinned - most));
  }
}
