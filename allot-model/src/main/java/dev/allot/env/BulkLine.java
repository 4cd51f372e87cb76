package dev.allot.env;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/**
 * The steps of {@link Loop#inBulk}, for real and simulated loops alike. They get one slice of each
 * turn, so that whatever else the peer has to do waits for one slice at most. A slice is as long as
 * the other work since the last one, or a busy loop would starve them. Their owners share the
 * slices by start-time fair queueing, on the time that their steps really took.
 */
public final class BulkLine {
  private static final long SHORTEST_SLICE_MICROS = 1_000;

  /** An urgent start waits for about seven turns, on several peers. */
  private static final long LONGEST_SLICE_MICROS = 4_000;

  /** So that a slice also ends, and owners take turns, where steps take no time. */
  private static final long LEAST_STEP_MICROS = 10;

  private final Loop loop;
  private final LongSupplier workMicros;
  private final Map<Object, Owner> owners = new HashMap<>();
  private final PriorityQueue<Owner> byTurn =
      new PriorityQueue<>(
          Comparator.<Owner>comparingDouble(owner -> owner.startTag)
              .thenComparingLong(owner -> owner.arrival));
  private double virtualTime;
  private long arrivals;
  private boolean sliceDue;
  private long dueSinceMicros;

  /** It stays in line until its last step is paid for, so that pausing gains it nothing. */
  private static final class Owner {
    final Object name;
    final Deque<Runnable> steps = new ArrayDeque<>();
    double weight;
    double startTag;
    long arrival;

    Owner(Object name) {
      this.name = name;
    }
  }

  /** The difference between two readings of {@code workMicros} is what a step took. */
  public BulkLine(Loop loop, LongSupplier workMicros) {
    this.loop = loop;
    this.workMicros = workMicros;
  }

  public void add(Object name, double weight, Runnable step) {
    Owner owner = owners.get(name);
    if (owner == null) {
      owner = new Owner(name);
      owners.put(name, owner);
      joinAt(virtualTime, owner);
    }
    owner.weight = weight;
    owner.steps.add(step);
    if (!sliceDue) {
      askForSlice();
    }
  }

  private void askForSlice() {
    sliceDue = true;
    dueSinceMicros = workMicros.getAsLong();
    loop.afterMicros(0, this::slice);
  }

  private void joinAt(double startTag, Owner owner) {
    owner.startTag = startTag;
    owner.arrival = arrivals++;
    byTurn.add(owner);
  }

  private void slice() {
    long sliceMicros =
        Math.clamp(
            workMicros.getAsLong() - dueSinceMicros, SHORTEST_SLICE_MICROS, LONGEST_SLICE_MICROS);
    long spentMicros = 0;
    while (!byTurn.isEmpty() && spentMicros < sliceMicros) {
      Owner owner = byTurn.remove();
      virtualTime = owner.startTag;
      if (owner.steps.isEmpty()) {
        owners.remove(owner.name);
        continue;
      }
      long fromMicros = workMicros.getAsLong();
      owner.steps.remove().run();
      long tookMicros = Math.max(LEAST_STEP_MICROS, workMicros.getAsLong() - fromMicros);
      spentMicros += tookMicros;
      joinAt(virtualTime + tookMicros / owner.weight, owner);
    }
    if (byTurn.isEmpty()) {
      sliceDue = false;
      virtualTime = 0;
    } else {
      askForSlice();
    }
  }
}
