package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The part of each lane's shortfall that no scheduler could have made up, because earlier tasks
 * held what cannot be squeezed. A task is not earlier if it <i>passed the lane over</i>: it started
 * while the lane was short and had work waiting, though its own lane was better off. Nor is a loan
 * to a debtor.
 */
final class Excuses {
  /** Where both lanes are short, their parts of their dues must differ by this to pass one over. */
  static final double CLEARLY_BETTER_OFF = 0.25;

  /** Of its due, which is 5% of ten minutes. */
  private static final double GANGS_LEAD_S = 30;

  private final Layout layout;
  private final Snapshots snapshots;
  private final Debts debts;
  private final Drains drains;
  private final List<Totals> byLane;
  private final List<Totals> heldUpByLane;
  private final List<Totals> onWaking;
  private final List<Totals> withoutRoom;

  /** By lane, the first snapshot since which it has always had a task waiting. */
  private final int[] waitsSince;

  /** By snapshot and lane: a start passed the lane over if its own held this part of its due. */
  private final List<double[]> passedOverFrom = new ArrayList<>();

  /** By lane, its service less its due so far. */
  private final double[] lead;

  private final Map<Integer, List<Group>> peersOfLane = new HashMap<>();

  Excuses(Layout layout, Snapshots snapshots, Debts debts, Drains drains) {
    this.drains = drains;
    this.snapshots = snapshots;
    this.layout = layout;
    this.debts = debts;
    byLane = Totals.byLane(layout);
    heldUpByLane = Totals.byLane(layout);
    onWaking = Totals.byLane(layout);
    withoutRoom = Totals.byLane(layout);
    waitsSince = new int[layout.tree.size()];
    lead = new double[layout.tree.size()];
    for (int lane : layout.leaves) {
      peersOfLane.put(
          lane,
          layout.groups.stream()
              .filter(group -> anyKind(lane, kind -> needs(kind).fit(group)))
              .toList());
    }
  }

  /** In slot-seconds. */
  double of(int lane, Span span) {
    return Math.max(0, byLane.get(lane).over(span));
  }

  /** The part of that from while its tasks were overdue, and earlier ones were in their way. */
  double heldUp(int lane, Span span) {
    return heldUpByLane.get(lane).over(span);
  }

  /** The part of that from while tasks that began before the lane woke still ran on its peers. */
  double onWaking(int lane, Span span) {
    return onWaking.get(lane).over(span);
  }

  /** The shortfall that neither idle slots nor slowing could meet, whoever's fault that was. */
  double withoutRoom(int lane, Span span) {
    return withoutRoom.get(lane).over(span);
  }

  void take(PoolSnapshot pool) {
    double[] dues = pool.due.clone();
    double[] leftToGangs = leaveToGangs(pool);
    double[] thresholds = new double[lead.length];
    Arrays.setAll(thresholds, lane -> threshold(pool, lane));
    passedOverFrom.add(thresholds);
    for (Occupant run : pool.started) {
      // A lane whose tasks are never slowed borrows by its operator's choice.
      run.lentToDebtor |=
          run.profile.needs().slowable()
              && isFree(run.kind)
              && run.heldAtStart >= debts.creditLimit(pool, run.lane);
    }
    drains.take(pool);
    double[] attainable = attainable(pool, true);
    double[] atOnce = layout.rules == JudgeRules.MENDED ? attainable(pool, false) : attainable;
    double heldUp = 0;
    for (int lane : layout.leaves) {
      double excused = pool.shortfall(lane) - attainable[lane];
      withoutRoom.get(lane).add(pool.second, pool.shortfall(lane) - atOnce[lane]);
      if (Double.isFinite(thresholds[lane])) {
        heldUp += excused;
        heldUpByLane.get(lane).add(pool.second, excused);
      }
      if (!anyKind(lane, kind -> pool.waiting[kind] > 0)) {
        waitsSince[lane] = pool.second + 1;
      } else if (excused > PoolSnapshot.TRACE && predecessorsRun(pool, lane)) {
        onWaking.get(lane).add(pool.second, excused);
      }
      pool.due[lane] = dues[lane];
      excused = Math.max(excused + Math.max(0, leftToGangs[lane]), rounding(pool, lane));
      excused = Math.max(excused, debts.repay(pool, lane));
      byLane.get(lane).add(pool.second, excused + Math.min(0, leftToGangs[lane]));
      lead[lane] += pool.got[lane] - pool.due[lane];
    }
    debts.take(pool, heldUp);
  }

  /**
   * Takes what gangs hold or gather beyond their dues off those of the other backlogs, in equal
   * parts, and adds what they leave. Answers by how much that changes each excuse. A gang that
   * starts before its lane has given back its last lead is a loan to a debtor.
   */
  private double[] leaveToGangs(PoolSnapshot pool) {
    double taken = 0;
    double backlogs = 0;
    for (int lane : layout.leaves) {
      lead[lane] = layout.hasGangs(lane) && pool.demand[lane] == 0 ? 0 : lead[lane];
      taken += layout.hasGangs(lane) ? pool.got[lane] - pool.due[lane] : 0;
      backlogs += !layout.hasGangs(lane) && pool.backlogged(lane) ? pool.due[lane] : 0;
    }
    for (Occupant run : pool.started) {
      run.lentToDebtor =
          layout.machines(run.kind) > 1 && lead[run.lane] > GANGS_LEAD_S * pool.due[run.lane];
    }
    for (PeerState site : pool.sites) {
      taken += pool.gatheringForGangs.contains(site.address()) ? site.idle() : 0;
      for (Occupant run : site.runs()) {
        taken -= run.lentToDebtor && layout.machines(run.kind) > 1 ? run.slots : 0;
      }
    }
    double[] left = new double[lead.length];
    for (int lane : layout.leaves) {
      if (taken != 0 && !layout.hasGangs(lane) && pool.backlogged(lane)) {
        double part = pool.due[lane] * Math.min(1, taken / backlogs);
        part = Math.max(part, pool.due[lane] - pool.demand[lane]);
        left[lane] = Math.min(part, pool.shortfall(lane));
        pool.due[lane] -= part;
      }
    }
    return left;
  }

  /** Lanes that have work from the very start have no predecessors. */
  private boolean predecessorsRun(PoolSnapshot pool, int lane) {
    List<Group> peers = requireNonNull(peersOfLane.get(lane));
    return waitsSince[lane] > 0
        && pool.sites.stream()
            .filter(site -> peers.contains(site.group()))
            .flatMap(site -> site.runs().stream())
            .anyMatch(run -> run.lane != lane && run.since <= waitsSince[lane]);
  }

  private double threshold(PoolSnapshot pool, int lane) {
    double threshold = Double.POSITIVE_INFINITY;
    for (int kind : layout.kindsOf(lane)) {
      if (pool.overdue[kind] > 0 && pool.shortfall(lane) > PoolSnapshot.TRACE) {
        double fill = (pool.got[lane] + layout.width(kind)) / pool.due[lane];
        threshold = Math.min(threshold, Math.min(1, fill + CLEARLY_BETTER_OFF));
      }
    }
    return threshold;
  }

  private boolean passedOver(int kind, Occupant run) {
    int lane = layout.kinds.get(kind).lane();
    if (run.lane == lane || run.since == 0) {
      return false;
    }
    double threshold =
        Math.max(passedOverFrom.get(run.since - 1)[lane], passedOverFrom.get(run.since)[lane]);
    return run.lentToDebtor
        || (run.fillAtStart >= threshold && snapshots.knownToWait(kind, run.startedAt()));
  }

  private boolean startedWhileShort(int kind, Occupant run) {
    int lane = layout.kinds.get(kind).lane();
    return run.lane != lane
        && run.since > 0
        && Double.isFinite(passedOverFrom.get(run.since)[lane])
        && snapshots.knownToWait(kind, run.startedAt());
  }

  /**
   * What each lane could be given of its shortfall, while it shares the supply with its rivals.
   *
   * @param undoing the tasks that passed it over count as if they had never started
   */
  private double[] attainable(PoolSnapshot pool, boolean undoing) {
    double allShort = Arrays.stream(layout.leaves).mapToDouble(pool::shortfall).sum();
    double[] reach = new double[lead.length];
    double[] supply = new double[lead.length];
    Map<TaskKind.Needs, Boolean> plenty = new HashMap<>();
    Map<List<Group>, Double> reachByPeers = new LinkedHashMap<>();
    for (int lane : layout.leaves) {
      double shortfall = pool.shortfall(lane);
      for (int kind : layout.kindsOf(lane)) {
        int tasks = tasksWanting(pool, kind);
        if (shortfall <= PoolSnapshot.TRACE || (tasks == 0 && pool.held[lane] == pool.got[lane])) {
          continue;
        }
        // This only saves time: on most pools, one look at the peers does for all the lanes.
        if (tasks >= shortfall
            && isFree(kind)
            && plenty.computeIfAbsent(needs(kind), _ -> hasPlenty(pool, kind, allShort))) {
          reach[lane] = shortfall;
          supply[lane] = Double.POSITIVE_INFINITY;
          break;
        }
        Headroom room = Headroom.of(pool, kind, tasks, run -> undoing && passedOver(kind, run));
        double slots = room.slots();
        if (undoing && layout.rules == JudgeRules.MENDED && layout.isWide(kind) && slots > 0) {
          slots = withoutHindsight(pool, kind, tasks, slots);
        }
        if (slots > reach[lane]) {
          reach[lane] = Math.min(shortfall, slots);
          supply[lane] = room.supply();
        }
      }
      reachByPeers.merge(requireNonNull(peersOfLane.get(lane)), reach[lane], Double::sum);
    }
    for (int lane : layout.leaves) {
      List<Group> peers = requireNonNull(peersOfLane.get(lane));
      double rivals =
          reachByPeers.entrySet().stream()
              .filter(others -> peers.containsAll(others.getKey()))
              .mapToDouble(Map.Entry::getValue)
              .sum();
      reach[lane] *= rivals > supply[lane] ? supply[lane] / rivals : 1;
    }
    return reach;
  }

  /**
   * Nobody knows which peer will clear first. So a wide task that has a peer draining for it has no
   * claim on the others that would have cleared sooner.
   */
  private double withoutHindsight(PoolSnapshot pool, int kind, int tasks, double withHindsight) {
    long draining = drains.countFor(pool, kind, run -> startedWhileShort(kind, run));
    double unprovided =
        pool.shortfall(layout.kinds.get(kind).lane()) - (double) draining * layout.width(kind);
    return Math.max(
        Headroom.of(pool, kind, tasks, _ -> false).slots(), Math.min(withHindsight, unprovided));
  }

  /** A lane that asks for no more than its due has tasks on their way in, which nobody holds up. */
  private int tasksWanting(PoolSnapshot pool, int kind) {
    int lane = layout.kinds.get(kind).lane();
    return pool.backlogged(lane) ? pool.waiting[kind] : pool.overdue[kind];
  }

  private boolean isFree(int kind) {
    TaskKind profile = layout.kinds.get(kind);
    return !profile.confined() && layout.tree.cappedOver(profile.lane()).length == 0;
  }

  private static boolean hasPlenty(PoolSnapshot pool, int kind, double slots) {
    return Headroom.of(pool, kind, Integer.MAX_VALUE, _ -> false).slots()
        >= slots - PoolSnapshot.TRACE;
  }

  /** Tasks that cannot be slowed come whole, so a lane that they have put ahead must round down. */
  private double rounding(PoolSnapshot pool, int lane) {
    double part = 0;
    for (int kind : layout.kindsOf(lane)) {
      if (!needs(kind).slowable() && lead[lane] > 0) {
        part = Math.max(part, pool.shortfall(lane) % layout.width(kind));
      }
    }
    return part;
  }

  private TaskKind.Needs needs(int kind) {
    return layout.kinds.get(kind).needs();
  }

  private boolean anyKind(int lane, IntPredicate test) {
    return Arrays.stream(layout.kindsOf(lane)).anyMatch(test);
  }
}
