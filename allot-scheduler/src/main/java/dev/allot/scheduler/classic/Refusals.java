package dev.allot.scheduler.classic;

import dev.allot.env.PeerId;
import dev.allot.scheduler.Backlog;
import dev.allot.task.Obstacle;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a lane part from sending claims, unasked, to peers that only give them back. */
final class Refusals {
  /** A peer that gave a claim back gets no more, unless it asks, for this long. */
  private static final long REFUSAL_MS = 250;

  /**
   * The same if it had no room. It will offer any that comes free, and the task must try others.
   */
  private static final long NO_ROOM_MS = 1_000;

  /**
   * Unasked claims in a tick are cut to a few once most come back, and then grow by this factor.
   */
  private static final int GROWTH = 8;

  private final Map<PeerId, Long> refusedUntilMs = new LinkedHashMap<>();
  private final Set<PeerId> called = new HashSet<>();
  private long pushLimit = Integer.MAX_VALUE;
  private long pushes;
  private long refusals;
  private @Nullable Obstacle obstacle;
  private long obstacleAtMs;
  private boolean insisting;
  private int blockedTicks;
  private @Nullable PeerId gatheringAt;
  private boolean gatheredInTick;

  void pushed(PeerId worker, boolean calls) {
    pushes++;
    if (calls) {
      called.add(worker);
    }
  }

  /** {@code modest} says that its lane is within its share. */
  void refused(Backlog.Refusal refusal, boolean modest, long nowMs) {
    // Tasks of a lane that has just woken are firm until gossip tells how many there are.
    boolean brief = refusal.obstacle() == null || (modest && refusal.obstacle() == Obstacle.SLOTS);
    refusals++;
    refusedUntilMs.put(refusal.worker(), nowMs + (brief ? REFUSAL_MS : NO_ROOM_MS));
    if (refusal.obstacle() != null) {
      obstacle = refusal.obstacle();
      obstacleAtMs = nowMs;
    }
  }

  boolean by(PeerId worker) {
    return refusedUntilMs.containsKey(worker);
  }

  /** One that had no free slot may still start a task beside others. */
  boolean ofCallBy(PeerId worker) {
    return by(worker) && called.contains(worker);
  }

  boolean any() {
    return !refusedUntilMs.isEmpty();
  }

  boolean mayPush() {
    return pushes < pushLimit;
  }

  /** Whether no peer had room lately. */
  boolean insisting() {
    return insisting;
  }

  /** Call it when every peer has refused. Answers whether they should be asked again. */
  boolean beginInsisting() {
    boolean begins = !insisting && any();
    if (begins) {
      insisting = true;
      refusedUntilMs.clear();
    }
    return begins;
  }

  /** Whether a wide task should now ask a peer to gather room, or to go on doing so. */
  boolean mayGather() {
    return (blockedTicks > 0 || gatheringAt != null) && !gatheredInTick;
  }

  boolean gatheredInTick() {
    return gatheredInTick;
  }

  @Nullable PeerId gatheringAt() {
    return gatheringAt;
  }

  void gathers(PeerId worker) {
    gatheringAt = worker;
    gatheredInTick = true;
  }

  /** For how many ticks on end every claim has come back. */
  int blockedTicks() {
    return blockedTicks;
  }

  /** Whether it was lately refused for something that comes free only when a task ends. */
  boolean blockedLately() {
    return obstacle != null && (obstacle != Obstacle.SLOTS || insisting);
  }

  /** What workers have lately given as their reason. */
  @Nullable Obstacle obstacle() {
    return obstacle;
  }

  /** {@code mixed} says that the lane part has tasks of several shapes. */
  void tick(long nowMs, boolean mixed) {
    refusedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    called.retainAll(refusedUntilMs.keySet());
    obstacle = nowMs - obstacleAtMs > 2 * NO_ROOM_MS ? null : obstacle;
    boolean mostCameBack = 2 * refusals > pushes && refusals >= Math.min(pushLimit, GROWTH / 2);
    insisting = (insisting || mostCameBack) && refusals >= pushes && obstacle != null;
    blockedTicks = insisting ? blockedTicks + 1 : 0;
    // That a narrower task of the lane has found room is no reason to stop.
    boolean stillShort = insisting || mixed;
    gatheringAt = gatheringAt != null && stillShort && by(gatheringAt) ? gatheringAt : null;
    gatheredInTick = false;
    pushLimit =
        mostCameBack
            ? Math.clamp(pushes - refusals, 1, GROWTH)
            : Math.min(Integer.MAX_VALUE, pushLimit * GROWTH);
    pushes = 0;
    refusals = 0;
  }
}
