package dev.allot.dispatch;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where the peers, and not the slots, have lately been the limit, and how much they got to run. */
final class Congestion {

  /** Holding lanes back makes the signs of congestion come and go. */
  private static final long REMEMBERED_MS = 4_000;

  /** The pool is congested if its claims lose this much of their time to it. */
  private static final double LOST_PART = 0.1;

  private static final double MIN_PART = 0.001;
  private static final double USUAL_FADES_MS = 30_000;

  private final Map<Integer, Long> lanesUntilMs = new HashMap<>();
  private long poolUntilMs = Long.MIN_VALUE;
  private long heardAtMs;
  private double capacity;
  private double efficiency;
  private double servedPart;
  private double usualPart;

  Congestion(long nowMs) {
    heardAtMs = nowMs;
  }

  void hear(List<Board.Posted> shards, int poolSlots, long nowMs) {
    double claimedSlots = 0;
    double transitSlots = 0;
    double servedSlots = 0;
    for (Board.Posted posted : shards) {
      ShardLoad load = posted.load;
      claimedSlots += load.claimedSlots();
      transitSlots += load.transitSlots();
      servedSlots +=
          requireNonNullElse(load.servedSlots(), load.claimedSlots() - load.transitSlots());
      for (ShardLoad.LaneLoad lane : load.lanes()) {
        if (lane.heldUp()) {
          lanesUntilMs.put(lane.lane(), nowMs + REMEMBERED_MS);
        }
      }
    }
    lanesUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    if (transitSlots > LOST_PART * (claimedSlots + 1)) {
      poolUntilMs = nowMs + REMEMBERED_MS;
    }
    efficiency = partOf(servedSlots, claimedSlots);
    capacity = Math.max(poolSlots, claimedSlots);
    servedPart = partOf(servedSlots, capacity);
    usualPart =
        Math.max(servedPart, usualPart * StrictMath.exp((heardAtMs - nowMs) / USUAL_FADES_MS));
    heardAtMs = nowMs;
  }

  boolean inPool() {
    return heardAtMs < poolUntilMs;
  }

  boolean holdsUp(int lane) {
    return inPool() && lanesUntilMs.containsKey(lane);
  }

  /**
   * The slots to share out under congestion. Workers ask for short tasks ahead, so claims can
   * outnumber the pool's slots; holders would then all seem to borrow, and pass slots in circles.
   */
  double capacity() {
    return capacity;
  }

  /** The part of claimed slots that really run. Without congestion, this and the next two are 1. */
  double efficiency() {
    return inPool() ? efficiency : 1;
  }

  /** The part of the capacity that really runs. */
  double servedPart() {
    return inPool() ? servedPart : 1;
  }

  /**
   * The most of late, against which lags are measured. By the part of the moment, a lane that was
   * served during a stall would seem far ahead, and braking it would deepen the stall.
   */
  double usualPart() {
    return inPool() ? usualPart : 1;
  }

  private static double partOf(double servedSlots, double slots) {
    return Math.clamp(servedSlots / Math.max(1, slots), MIN_PART, 1);
  }
}
