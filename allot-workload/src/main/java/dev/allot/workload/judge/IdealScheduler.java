package dev.allot.workload.judge;

import dev.allot.workload.format.Arrivals;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Figures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs the workload's tasks on one central scheduler with no delay and no preemption. All slots are
 * one heap, whatever their peer or labels, and no peer fails. A lane that asks for no more than its
 * share takes the next free slot; otherwise {@link IdealOrder} decides.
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

  /** A task's end, or else a stream's next arrival. */
  private record Event(long atMicros, int stream, boolean isEnd) {}

  private final Workload workload;
  private final IdealOrder order;
  private final Meter meter;
  private final List<Arrivals> arrivals;
  private final int[] leafOf;
  private final int[] unfinished;
  private final List<Deque<Waiting>> queues = new ArrayList<>();
  private final Set<Integer> underShare = new LinkedHashSet<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMicros));
  private long freeSlots;
  private long now;

  private IdealScheduler(Workload workload) {
    this.workload = workload;
    WeightTree tree = new WeightTree(workload);
    meter = new Meter(workload);
    arrivals = Arrivals.of(workload);
    leafOf = workload.streams().stream().mapToInt(s -> tree.numberOf(s.lane())).toArray();
    unfinished = new int[leafOf.length];
    IntStream.range(0, tree.size()).forEach(_ -> queues.add(new ArrayDeque<>()));
    freeSlots = workload.initialSlots();
    order = new IdealOrder(tree, leafOf, freeSlots);
  }

  static Figures figures(Workload workload, List<History.Weights> reweights) {
    IdealScheduler ideal = new IdealScheduler(workload);
    ideal.run(new ArrayDeque<>(reweights));
    return ideal.meter.figures(ideal.meter.shares(List.of(), reweights));
  }

  private void run(Deque<History.Weights> reweights) {
    IntStream.range(0, leafOf.length).forEach(this::awaitArrival);
    long end = workload.window().toMicros();
    while (!events.isEmpty() && events.element().atMicros() < end) {
      now = events.element().atMicros();
      order.advanceTo(now);
      while (!reweights.isEmpty() && reweights.getFirst().atMicros() <= now) {
        order.reweight(reweights.removeFirst().lanes());
      }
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
    if (event.isEnd()) {
      int slots = slotsOf(stream);
      freeSlots += slots;
      unfinished[stream]--;
      order.change(leafOf[stream], 0, -slots, now);
      meter.changeDemand(stream, now, -slots);
    } else {
      arrived = arrivals.get(stream).advance();
      awaitArrival(stream);
    }
    enqueue(stream, arrived + arrivals.get(stream).shortfall(now, unfinished[stream]));
  }

  private void awaitArrival(int stream) {
    events.add(new Event(arrivals.get(stream).nextMicros(), stream, false));
  }

  private void enqueue(int stream, int count) {
    if (count == 0) {
      return;
    }
    int leaf = leafOf[stream];
    long slots = (long) count * slotsOf(stream);
    unfinished[stream] += count;
    queues.get(leaf).add(new Waiting(stream, now, count));
    order.change(leaf, slots, 0, now);
    meter.changeDemand(stream, now, slots);
    if (order.asksForNoMoreThanItsShare(leaf)) {
      underShare.add(leaf);
    } else {
      underShare.remove(leaf);
    }
  }

  private void fillSlots() {
    while (freeSlots > 0 && order.anyWaiting()) {
      int leaf = underShare.isEmpty() ? order.nextLeaf(now) : underShare.iterator().next();
      Deque<Waiting> queue = queues.get(leaf);
      Waiting first = queue.getFirst();
      int slots = slotsOf(first.stream);
      if (slots > freeSlots) {
        return; // Slots gather for a wide task, which small ones would otherwise starve.
      }
      if (--first.count == 0) {
        queue.removeFirst();
      }
      if (queue.isEmpty()) {
        underShare.remove(leaf);
      }
      long endsAt = now + 1000L * arrivals.get(first.stream).drawDurationMs();
      freeSlots -= slots;
      order.change(leaf, -slots, slots, now);
      meter.started(first.stream, first.since, now);
      meter.served(first.stream, List.of(new Leg(now, endsAt, 1, false)), endsAt, slots);
      events.add(new Event(endsAt, first.stream, true));
    }
  }

  private int slotsOf(int stream) {
    return workload.streams().get(stream).slotsOrDefault();
  }
}
