package dev.allot.workload.judge;

import com.google.common.collect.Maps;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.dues.WeightTree;
import dev.allot.workload.format.Arrivals;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Figures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs the workload's tasks on one central scheduler with no delay and no preemption. The slots and
 * devices of each group of peers are one heap, and no peer fails. A lane that asks for no more than
 * its share takes the next free slot that it fits; otherwise {@link IdealOrder} decides.
 */
final class IdealScheduler {
  /** Tasks of one stream that arrived together. Their lengths are drawn as they start. */
  private static final class Waiting {
    final int stream;
    final long since;
    int count;

    Waiting(int stream, long since, int count) {
      this.stream = stream;
      this.since = since;
      this.count = count;
    }
  }

  /** The end of a task on that group of peers, or else a stream's next arrival. */
  private record Event(long atMicros, int stream, int group) {}

  private static final int NO_GROUP = -1;

  private final Layout layout;
  private final IdealOrder order;
  private final ServiceMeter meter;
  private final List<Arrivals> arrivals;
  private final int[] unfinished;
  private final List<Deque<Waiting>> queues = new ArrayList<>();
  private final Set<Integer> underShare = new LinkedHashSet<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMicros));
  private final long[] freeSlots;
  private final double[] freePermits;
  private final List<Map<String, Integer>> freeDevices = new ArrayList<>();

  /** By kind, the groups that it fits, with those that the fewest kinds want first. */
  private final int[][] groupsOf;

  private long now;

  private IdealScheduler(Layout layout) {
    this.layout = layout;
    meter = new ServiceMeter(layout);
    order = new IdealOrder(layout);
    arrivals = Arrivals.of(layout.workload);
    unfinished = new int[arrivals.size()];
    IntStream.range(0, layout.tree.size()).forEach(_ -> queues.add(new ArrayDeque<>()));
    freePermits = IntStream.range(0, layout.tree.size()).mapToDouble(layout.tree::cap).toArray();
    List<Group> peers = layout.workload.initialPeers();
    freeSlots =
        layout.groups.stream()
            .mapToLong(group -> (long) group.slots() * Collections.frequency(peers, group))
            .toArray();
    for (Group group : layout.groups) {
      int count = Collections.frequency(peers, group);
      freeDevices.add(new HashMap<>(Maps.transformValues(group.devices(), each -> each * count)));
    }
    List<Group> leastWantedFirst =
        layout.groups.stream()
            .sorted(
                Comparator.comparingLong(
                    group -> layout.kinds.stream().filter(kind -> kind.needs().fit(group)).count()))
            .toList();
    groupsOf =
        layout.kinds.stream()
            .map(
                kind ->
                    leastWantedFirst.stream()
                        .filter(kind.needs()::fit)
                        .mapToInt(layout.groups::indexOf)
                        .toArray())
            .toArray(int[][]::new);
  }

  /** What each lane was due and got, second by second, and the window's figures. */
  record Outcome(ShareWalk shares, Figures figures) {}

  static Figures figures(Workload workload, List<History.Weights> reweights) {
    return run(Layout.withoutFaults(workload, reweights)).figures();
  }

  static Outcome run(Layout layout) {
    IdealScheduler ideal = new IdealScheduler(layout);
    ideal.run();
    ShareWalk shares = new ShareWalk(ideal.meter);
    List<LaneWindow> lanes =
        LaneWindow.all(
            shares, (_, _) -> 0, CpuLimits.none(layout, shares), layout.workload.window());
    return new Outcome(shares, ideal.meter.figures(shares, LaneWindow.figures(layout, lanes)));
  }

  private void run() {
    IntStream.range(0, arrivals.size()).forEach(this::awaitArrival);
    long end = Workload.micros(layout.workload.runS());
    while (!events.isEmpty() && events.element().atMicros() < end) {
      now = events.element().atMicros();
      order.advanceTo(now);
      while (!events.isEmpty() && events.element().atMicros() == now) {
        take(events.remove());
      }
      fillSlots();
    }
    for (Deque<Waiting> queue : queues) {
      for (Waiting left : queue) {
        IntStream.range(0, left.count).forEach(_ -> meter.started(left.stream, left.since, end));
      }
    }
  }

  private void take(Event event) {
    int stream = event.stream();
    int arrived = 0;
    if (event.group() == NO_GROUP) {
      arrived = arrivals.get(stream).advance();
      awaitArrival(stream);
    } else {
      int slots = slotsOf(stream);
      hold(stream, event.group(), -slots);
      unfinished[stream]--;
      order.change(layout.kindOf(stream), 0, -slots, now);
      meter.changeDemand(stream, now, -slots);
    }
    enqueue(stream, arrived + arrivals.get(stream).shortfall(now, unfinished[stream]));
  }

  private void awaitArrival(int stream) {
    events.add(new Event(arrivals.get(stream).nextMicros(), stream, NO_GROUP));
  }

  private void enqueue(int stream, int count) {
    if (count == 0) {
      return;
    }
    int leaf = layout.laneOf(stream);
    long slots = (long) count * slotsOf(stream);
    unfinished[stream] += count;
    queues.get(leaf).add(new Waiting(stream, now, count));
    order.change(layout.kindOf(stream), slots, 0, now);
    meter.changeDemand(stream, now, (double) slots);
    if (order.asksForNoMoreThanItsShare(leaf)) {
      underShare.add(leaf);
    } else {
      underShare.remove(leaf);
    }
  }

  /** Slots and devices gather for a wide task, which small ones would otherwise starve. */
  private void fillSlots() {
    BitSet open = new BitSet();
    IntStream.range(0, freeSlots.length).forEach(group -> open.set(group, freeSlots[group] > 0));
    BitSet passedOver = new BitSet();
    BitSet devicesGather = new BitSet();
    while (!open.isEmpty()) {
      int leaf =
          underShare.stream()
              .filter(lane -> !passedOver.get(lane))
              .findFirst()
              .orElseGet(() -> order.nextLeaf(now, passedOver));
      if (leaf == WeightTree.ROOT) {
        return;
      }
      int stream = queues.get(leaf).getFirst().stream;
      int slots = slotsOf(stream);
      Map<String, Integer> devices = layout.needs(layout.kindOf(stream)).devices();
      int[] fitting = groupsOf[layout.kindOf(stream)];
      int[] groups =
          Arrays.stream(fitting)
              .filter(g -> devices.isEmpty() || (!devicesGather.get(g) && hasFree(g, devices)))
              .toArray();
      int group =
          Arrays.stream(groups)
              .filter(g -> open.get(g) && freeSlots[g] >= slots)
              .findFirst()
              .orElse(NO_GROUP);
      if (!order.mayStart(layout.kindOf(stream))
          || Arrays.stream(layout.tree.cappedOver(leaf))
              .anyMatch(node -> freePermits[node] < slots)) {
        passedOver.set(leaf);
      } else if (group == NO_GROUP) {
        passedOver.set(leaf);
        Arrays.stream(groups).forEach(open::clear);
        if (!devices.isEmpty()) {
          Arrays.stream(fitting).forEach(devicesGather::set);
        }
      } else {
        start(leaf, group);
        open.set(group, freeSlots[group] > 0);
      }
    }
  }

  private boolean hasFree(int group, Map<String, Integer> devices) {
    return devices.entrySet().stream()
        .allMatch(need -> need.getValue() <= freeDevices.get(group).getOrDefault(need.getKey(), 0));
  }

  private void start(int leaf, int group) {
    Deque<Waiting> queue = queues.get(leaf);
    Waiting first = queue.getFirst();
    if (--first.count == 0) {
      queue.removeFirst();
    }
    if (queue.isEmpty()) {
      underShare.remove(leaf);
    }
    int slots = slotsOf(first.stream);
    long endsAt = now + 1000L * arrivals.get(first.stream).drawDurationMs();
    hold(first.stream, group, slots);
    order.change(layout.kindOf(first.stream), -slots, slots, now);
    meter.started(first.stream, first.since, now);
    meter.served(first.stream, List.of(new Leg(now, endsAt, 1, false)), slots);
    events.add(new Event(endsAt, first.stream, group));
  }

  private void hold(int stream, int group, int slots) {
    freeSlots[group] -= slots;
    layout
        .needs(layout.kindOf(stream))
        .devices()
        .forEach(
            (kind, count) ->
                freeDevices.get(group).merge(kind, -Integer.signum(slots) * count, Integer::sum));
    for (int capped : layout.tree.cappedOver(layout.laneOf(stream))) {
      freePermits[capped] -= slots;
    }
  }

  private int slotsOf(int stream) {
    return layout.width(layout.kindOf(stream));
  }
}
