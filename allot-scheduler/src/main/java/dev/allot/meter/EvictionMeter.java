package dev.allot.meter;

import dev.allot.env.PeerId;
import dev.allot.task.Preemption;
import dev.allot.task.TaskRef;
import dev.allot.task.Victim;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One lane part's preemptible runs, and the work that it has lost to evictions. */
public final class EvictionMeter {
  /** The part of its due that a lane may lose to evictions. */
  public static final double BUDGET = 0.015;

  private static final int MOST_NAMED = 64;

  private final Set<Run> preemptible = new LinkedHashSet<>();
  private final Set<Run> leaving = new LinkedHashSet<>();
  private long totalMs;
  private double wastedMs;
  private long count;

  /**
   * What a shard tells the lane's decider.
   *
   * @param wastedMs the lost work that counts against the budget, with that of the leaving runs
   * @param leavingSlots those of the runs that are being evicted
   * @param youngest a few of the runs that could be, if the lane may have to give some up by itself
   */
  public record Reading(long wastedMs, long leavingSlots, List<Placed> youngest) {}

  /** A run, and where it is. */
  public record Placed(PeerId worker, Victim victim) {}

  public void restore(long storedTotalMs, long storedWastedMs) {
    totalMs = storedTotalMs;
    wastedMs = (double) storedWastedMs;
  }

  /** All the slot-time that evictions have thrown away. */
  public long totalMs() {
    return totalMs;
  }

  /** The part of that which the budget has not made up for yet. */
  public long wastedMs() {
    return (long) wastedMs;
  }

  /** The evictions under this owner. */
  public long count() {
    return count;
  }

  /**
   * Takes its part of the budget that the lane has just earned. Answers whether it had use for it.
   */
  public boolean repay(double laneDueMs, double laneWastedMs) {
    if (wastedMs == 0 || laneDueMs == 0) {
      return false;
    }
    wastedMs *= Math.max(0, 1 - BUDGET * laneDueMs / Math.max(wastedMs, laneWastedMs));
    return true;
  }

  public boolean underWay(TaskRef task) {
    return leaving.stream().anyMatch(run -> run.task().equals(task));
  }

  /** Null if there is nothing to tell. */
  public @Nullable Reading read(int shard, int lane, boolean withYoungest, long nowMs) {
    if (preemptible.isEmpty() && leaving.isEmpty() && wastedMs == 0) {
      return null;
    }
    List<Placed> youngest =
        !withYoungest
            ? List.of()
            : preemptible.stream()
                .map(run -> place(run, shard, lane, nowMs))
                .sorted(Comparator.comparingLong(each -> each.victim().ageMs()))
                .limit(MOST_NAMED)
                .toList();
    return new Reading(
        Math.round(wastedMs + leaving.stream().mapToDouble(run -> run.usedMs(nowMs)).sum()),
        leaving.stream().mapToLong(run -> run.slots).sum(),
        youngest);
  }

  void note(Run run, Preemption state) {
    forget(run);
    switch (state) {
      case ALLOWED -> preemptible.add(run);
      case UNDER_WAY -> leaving.add(run);
      case FORBIDDEN -> {}
    }
  }

  void forget(Run run) {
    preemptible.remove(run);
    leaving.remove(run);
  }

  void evicted(long workMs) {
    totalMs += workMs;
    wastedMs += (double) workMs;
    count++;
  }

  private static Placed place(Run run, int shard, int lane, long nowMs) {
    float serving = (float) (run.givenSlots() + run.gainedSlots());
    return new Placed(
        run.worker,
        new Victim(shard, run.claim, lane, run.slots, serving, Math.round(run.usedMs(nowMs))));
  }
}
