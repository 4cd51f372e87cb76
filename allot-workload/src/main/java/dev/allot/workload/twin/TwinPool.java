package dev.allot.workload.twin;

import dev.allot.workload.dues.Dues;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.LivePool;
import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The twin's state, and the only code that changes it. It decides nothing. */
final class TwinPool {
  /** Less than this is rounding. */
  static final double TRACE = 1e-6;

  final List<TwinLane> lanes;
  final List<TwinLine> lines = new ArrayList<>();
  final List<TwinPeer> peers = new ArrayList<>();

  /** By node of the tree, what is left of its cap. */
  final double[] permits;

  long now;

  private final Layout layout;
  private final LivePool live;
  private final Set<TwinRule> without;
  private final TwinRecords records;
  private final double[] demand;
  private final Map<Integer, Integer> evictionsOfTask = new HashMap<>();
  private final NavigableSet<TwinRun> byEnd =
      new TreeSet<>(
          Comparator.<TwinRun>comparingLong(run -> run.endsAt).thenComparingInt(run -> run.task));
  private double[] demandOfDues = {};

  TwinPool(Layout layout, Set<TwinRule> without, TwinRecords records) {
    this.layout = layout;
    this.without = without;
    this.records = records;
    live = layout.livePool();
    live.advanceTo(0);
    for (Map.Entry<String, Group> peer : live.peers().entrySet()) {
      peers.add(new TwinPeer(peer.getKey(), peer.getValue()));
    }
    Map<Integer, TwinLane> byNode = new TreeMap<>();
    for (int kind = 0; kind < layout.kinds.size(); kind++) {
      addLine(
          kind,
          byNode.computeIfAbsent(
              layout.kinds.get(kind).lane(),
              node -> new TwinLane(node, layout.tree.cappedOver(node), has(TwinRule.LAG))));
    }
    lanes = List.copyOf(byNode.values());
    demand = new double[lines.size()];
    permits = new double[layout.tree.size()];
    Arrays.setAll(permits, layout.tree::cap);
  }

  private void addLine(int kind, TwinLane lane) {
    TwinLine line = new TwinLine(kind, lane, layout.kinds.get(kind), layout.width(kind));
    peers.stream().filter(peer -> line.needs.fit(peer.group)).forEach(line.peers::add);
    if (line.peers.size() < peers.size()) {
      line.peers.forEach(peer -> peer.scarcity += 1.0 / line.peers.size());
    }
    lane.lines.add(line);
    lines.add(line);
  }

  boolean has(TwinRule rule) {
    return !without.contains(rule);
  }

  /** Brings every lane's account up to now, and its due in line with the demand. */
  void settle() {
    lanes.forEach(lane -> lane.meter(now));
    Dues before = live.dues();
    live.advanceTo(now);
    if (!before.equals(live.dues()) || !Arrays.equals(demand, demandOfDues)) {
      demandOfDues = demand.clone();
      double[] dues = live.dues().of(demand);
      for (TwinLane lane : lanes) {
        lane.due = dues[lane.node];
        lane.sureShare = live.dues().sureShare(lane.node);
      }
    }
  }

  /** Tasks sent with {@code --no-suspend} must stay within their lane's sure share. */
  boolean mayHoldMore(TwinLine line) {
    return !line.kind.confined()
        || line.width
                + line.lane.lines.stream()
                    .filter(each -> each.kind.confined())
                    .mapToInt(each -> each.held)
                    .sum()
            <= live.dues().confinedTo(line.id) + TRACE;
  }

  /** The slots that the caps over the lane still allow it. */
  double permitsOf(TwinLane lane) {
    double least = Double.POSITIVE_INFINITY;
    for (int cap : lane.caps) {
      least = Math.min(least, permits[cap]);
    }
    return least;
  }

  long nextEnd() {
    return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.getFirst().endsAt;
  }

  TwinLine submit(int stream, int lengthMs) {
    TwinLine line = lines.get(layout.kindOf(stream));
    line.tasks.add(records.accepted(stream, lengthMs, now));
    ask(line, line.width);
    return line;
  }

  void start(TwinLine line, TwinPeer peer) {
    int task = line.tasks.removeFirst();
    TwinRun run = new TwinRun(task, 1 + evictionsOfTask.getOrDefault(task, 0), line, peer, now);
    ask(line, run.slots - line.width);
    hold(run, 1);
    peer.runs.add(run);
    if (line.equals(peer.reservedFor)) {
      peer.reservedFor = null;
    }
    records.started(run, now);
    planEnd(run);
    pace(peer);
  }

  void pace(TwinPeer peer) {
    double[] speeds = peer.speeds();
    for (int i = 0; i < speeds.length; i++) {
      TwinRun run = peer.runs.get(i);
      if (speeds[i] != run.speed) {
        run.lane.meter(now);
        run.lane.got += run.slots * (speeds[i] - run.speed);
        run.setSpeed(speeds[i], now);
        records.paced(run, now);
        planEnd(run);
      }
    }
  }

  /** Ends the run that {@link #nextEnd} speaks of. */
  TwinRun finishNext() {
    TwinRun run = byEnd.getFirst();
    run.line.learn(run.doneS(now));
    stop(run, false);
    records.succeeded(run, now);
    return run;
  }

  /** Its task goes back to the head of its line. */
  void evict(TwinRun run) {
    stop(run, true);
    run.lane.evictedSlotSeconds += run.slots * run.doneS(now);
    evictionsOfTask.put(run.task, run.attempt);
    run.line.tasks.addFirst(run.task);
    ask(run.line, run.line.width);
  }

  /** As the load does at the end. */
  void cancelAll() {
    for (TwinRun run : List.copyOf(byEnd)) {
      stop(run, true);
      records.cancelled(run, now);
    }
    lines.forEach(line -> line.tasks.forEach(task -> records.cancelledWaiting(task, now)));
  }

  private void stop(TwinRun run, boolean killed) {
    hold(run, -1);
    ask(run.line, -run.slots);
    run.peer.runs.remove(run);
    byEnd.remove(run);
    records.ended(run, killed, now);
  }

  private void planEnd(TwinRun run) {
    byEnd.remove(run);
    double leftS = records.lengthS(run.task) - run.doneS(now);
    run.endsAt =
        run.speed == 0
            ? Long.MAX_VALUE
            : now + Math.max(1, (long) Math.ceil(1e6 * leftS / run.speed));
    byEnd.add(run);
  }

  private void ask(TwinLine line, int slots) {
    demand[line.id] += slots;
    line.lane.demand += slots;
  }

  private void hold(TwinRun run, int sign) {
    run.lane.meter(now);
    run.lane.got += sign * run.given();
    run.lane.held += sign * run.slots;
    run.line.held += sign * run.slots;
    run.peer.held += sign * run.slots;
    for (int cap : run.lane.caps) {
      permits[cap] -= sign * run.slots;
    }
  }
}
