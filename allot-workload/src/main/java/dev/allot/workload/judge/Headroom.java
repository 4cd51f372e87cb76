package dev.allot.workload.judge;

import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.format.Workload.Group;
import java.util.function.Predicate;

/**
 * How many more slots a lane could be given at once, with no task killed or moved: those that idle,
 * and those of borrowers that can be slowed, as far as memory and permits allow.
 *
 * <p>The runs that are <i>undone</i> count as if they had never started.
 */
final class Headroom {
  private final PoolSnapshot pool;
  private final int lane;
  private final Predicate<Occupant> undone;
  private final double[] returnedPermits;

  /** By lane, on the peers that matter: what can be squeezed, and what undone runs are given. */
  private final double[] squeezable;

  private final double[] freed;
  private double idle;
  private double bySpeeding;
  private double byStarting;
  private double byBoth;

  /** Devices limit what all the lanes that need them can take together. */
  private double mostSupply = Double.POSITIVE_INFINITY;

  private Headroom(PoolSnapshot pool, int lane, Predicate<Occupant> undone) {
    this.pool = pool;
    this.lane = lane;
    this.undone = undone;
    returnedPermits = new double[pool.due.length];
    squeezable = new double[pool.due.length];
    freed = new double[pool.due.length];
  }

  /** For the lane's slowed runs and this many more tasks of the kind. */
  static Headroom of(PoolSnapshot pool, int kind, int tasks, Predicate<Occupant> undone) {
    Headroom room = new Headroom(pool, pool.layout.kinds.get(kind).lane(), undone);
    TaskKind.Needs needs = pool.layout.kinds.get(kind).needs();
    pool.sites.forEach(site -> room.add(site, needs, tasks > 0));
    if (!needs.devices().isEmpty()) {
      room.mostSupply = room.byBoth;
    }
    int width = pool.layout.width(kind);
    double allowed =
        Math.min(pool.permits(kind, room.returnedPermits), pool.leftOfConfinement(kind));
    room.byStarting =
        Math.min(room.byStarting, width * Math.clamp(Math.floor(allowed / width), 0, tasks));
    return room;
  }

  /** Whether one task of the kind could start on that peer. */
  static boolean admits(PoolSnapshot pool, PeerState site, int kind, Predicate<Occupant> undone) {
    Headroom room = new Headroom(pool, pool.layout.kinds.get(kind).lane(), undone);
    room.add(site, pool.layout.needs(kind), true);
    return room.byStarting > 0;
  }

  /** What the lane could take of the supply. */
  double slots() {
    return Math.min(supply(), Math.min(byBoth, bySpeeding + byStarting));
  }

  /**
   * What could be taken from others on those peers. No lane is squeezed below its due, nor undone
   * further than would leave it clearly better off than this one.
   */
  double supply() {
    double fill = Math.min(1, pool.got[lane] / pool.due[lane] + Excuses.CLEARLY_BETTER_OFF);
    double supply = idle;
    for (int other : pool.layout.leaves) {
      supply +=
          Math.max(
              Math.min(freed[other], pool.got[other] - fill * pool.due[other]),
              Math.min(pool.excess(other), freed[other] + squeezable[other]));
    }
    return Math.min(supply, mostSupply);
  }

  private void add(PeerState site, TaskKind.Needs needs, boolean anyWaits) {
    double slowedBy = 0;
    for (Occupant run : site.runs()) {
      slowedBy += run.lane == lane ? run.slots - run.given() : 0;
      if (undone.test(run)) {
        for (int capped : pool.layout.tree.cappedOver(run.lane)) {
          returnedPermits[capped] += run.slots;
        }
      }
    }
    boolean mayStart = anyWaits && needs.fit(site.group());
    if (site.sick() || (slowedBy == 0 && !mayStart) || site.pausedForMemory()) {
      return;
    }
    boolean keptForWider =
        (pool.backlogged(lane) ? pool.gathers(site) : pool.gathering.contains(site.address()))
            && needs.widthOn(site.group()) <= Math.max(1, site.idle());
    double slots = keptForWider ? 0 : site.idle();
    idle += slots;
    for (Occupant run : site.runs()) {
      boolean isUndone = undone.test(run);
      if (isUndone || borrows(run)) {
        (isUndone ? freed : squeezable)[run.lane] += run.given();
        slots += run.given();
      }
    }
    double started = mayStart ? startable(site, needs, slots) : 0;
    bySpeeding += Math.min(slots, slowedBy);
    byStarting += started;
    byBoth += Math.min(slots, slowedBy + started);
  }

  private boolean borrows(Occupant run) {
    return run.profile.needs().slowable() && pool.excess(run.lane) > 0;
  }

  /** Lenders count for their memory limits, and borrowers for what they hold. */
  private double startable(PeerState site, TaskKind.Needs needs, double slots) {
    Group peer = site.group();
    double freeMb = (double) peer.memoryMbOrDefault();
    for (Occupant run : site.runs()) {
      if (!undone.test(run)) {
        freeMb -=
            borrows(run) || run.speed() < 1 ? run.usedMb() : run.profile.needs().limitMbOn(peer);
      }
    }
    int width = needs.widthOn(peer);
    double tasks = Math.floor(Math.max(0, freeMb) / needs.limitMbOn(peer));
    tasks = Math.min(tasks, site.devicesFor(needs, undone));
    // A narrow task that may be slowed can use a part of a slot.
    boolean inParts = width == 1 && needs.slowable();
    return Math.min(
        width * tasks, inParts ? slots : width * Math.floor(slots / width + PoolSnapshot.TRACE));
  }
}
