package dev.allot.workload.judge;

import dev.allot.workload.dues.Dues;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.TaskKind;
import dev.allot.workload.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The pool at one moment. Its arrays hold slots, by node of the tree unless they say otherwise. */
final class PoolSnapshot {
  /** Less than this is rounding. */
  static final double TRACE = 1e-3;

  final Layout layout;
  final Dues dues;
  final int second;
  final Collection<PeerState> sites;
  final double[] due;
  final double[] demand;

  /** The sum of slots times speed. */
  final double[] got;

  /** The slots of its runs, whatever their speed. A capped group has those of its lanes. */
  final double[] held;

  /** By kind, the number of tasks that wait, and that have waited longer than a hand-over. */
  final int[] waiting;

  final int[] overdue;

  /** The runs that the snapshot before did not find. */
  final List<Occupant> started = new ArrayList<>();

  /** The addresses of the peers whose idle slots gather for a wide task. */
  final Set<String> gathering = new HashSet<>();

  final Set<String> gatheringForGangs = new HashSet<>();

  private final double[] heldConfined;

  /**
   * By capped node, the widest task that a lane under its due waits with. Permits gather for it.
   */
  private final int[] widestWanted;

  /** The runs must be in the order of their starts. */
  PoolSnapshot(
      Layout layout,
      Dues dues,
      int second,
      Map<String, PeerState> sites,
      List<Occupant> runs,
      int[] waiting,
      int[] overdue) {
    this.layout = layout;
    this.dues = dues;
    this.second = second;
    this.sites = sites.values();
    this.waiting = waiting;
    this.overdue = overdue;
    int nodes = layout.tree.size();
    demand = new double[nodes];
    got = new double[nodes];
    held = new double[nodes];
    heldConfined = new double[nodes];
    double[] kindDemand = new double[waiting.length];
    Arrays.setAll(
        kindDemand, kind -> (double) waiting[kind] * layout.width(kind) * layout.machines(kind));
    runs.forEach(run -> kindDemand[run.kind] += run.slots);
    for (int kind = 0; kind < kindDemand.length; kind++) {
      demand[layout.kinds.get(kind).lane()] += kindDemand[kind];
    }
    due = dues.of(kindDemand);
    for (Occupant run : runs) {
      PeerState site = sites.get(run.address);
      if (site != null) {
        place(run, site);
      }
    }
    widestWanted = new int[nodes];
    for (int kind = 0; kind < overdue.length; kind++) {
      int lane = layout.kinds.get(kind).lane();
      for (int capped : layout.tree.cappedOver(lane)) {
        if (overdue[kind] > 0 && shortfall(lane) > TRACE) {
          widestWanted[capped] = Math.max(widestWanted[capped], layout.width(kind));
        }
      }
    }
  }

  private void place(Occupant run, PeerState site) {
    if (run.since == second) {
      started.add(run);
      run.heldAtStart = held[run.lane];
      run.fillAtStart = held[run.lane] / Math.max(TRACE, due[run.lane]);
    }
    site.runs().add(run);
    got[run.lane] += run.given();
    held[run.lane] += run.slots;
    heldConfined[run.lane] += run.profile.confined() ? run.slots : 0;
    for (int capped : layout.tree.cappedOver(run.lane)) {
      held[capped] += capped == run.lane ? 0 : run.slots;
    }
  }

  boolean gathers(PeerState site) {
    return gathering.contains(site.address()) || gatheringForGangs.contains(site.address());
  }

  boolean backlogged(int lane) {
    return demand[lane] > due[lane] + TRACE;
  }

  double shortfall(int lane) {
    return Math.max(0, due[lane] - got[lane]);
  }

  double excess(int lane) {
    return Math.max(0, got[lane] - due[lane]);
  }

  String describe(PeerState site) {
    Map<String, Long> runs =
        site.runs().stream()
            .map(
                run ->
                    layout.tree.path(run.lane)
                        + (run.slots > 1 ? " of " + run.slots + " slots" : "")
                        + (run.paused() ? " paused" : run.speed() < 1 ? " slowed" : ""))
            .collect(Collectors.groupingBy(run -> run, TreeMap::new, Collectors.counting()));
    return "at %s, %s had %s"
        .formatted(History.seconds(Snapshots.momentOf(second)), site.address(), runs);
  }

  /** The slots that tasks of the kind may still take under the rule for {@code --no-suspend}. */
  double leftOfConfinement(int kind) {
    TaskKind profile = layout.kinds.get(kind);
    return profile.confined()
        ? dues.confinedTo(kind) - heldConfined[profile.lane()]
        : Double.POSITIVE_INFINITY;
  }

  /** The permits that tasks of the kind could take, if each capped node got so many back. */
  double permits(int kind, double[] returned) {
    double permits = Double.POSITIVE_INFINITY;
    for (int capped : layout.tree.cappedOver(layout.kinds.get(kind).lane())) {
      double free = layout.tree.cap(capped) - held[capped];
      boolean keptForWider = layout.width(kind) <= free && free < widestWanted[capped];
      permits = Math.min(permits, (keptForWider ? 0 : free) + returned[capped]);
    }
    return permits;
  }
}
