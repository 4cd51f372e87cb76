package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The lanes whose tasks are so short that they may take the borrowers' floor, as a search for a
 * better peer would cost more. A short mean is not enough: a lane's few long tasks are the ones
 * that gather on a peer. See journal/trying-restarts-and-upgrades.md.
 */
final class FleetingLanes {
  private static final long FLEETING_MS = 1_000;
  private static final long REMEMBERED_MS = 600_000;

  private final Loop loop;
  private final Map<Integer, Long> unevenUntilMs = new HashMap<>();

  FleetingLanes(Loop loop) {
    this.loop = loop;
  }

  boolean include(Tenant task, Collection<Tenant> running) {
    return usuallyShort(task)
        && loop.nowMs() >= unevenUntilMs.getOrDefault(task.lane(), Long.MIN_VALUE)
        && running.stream().noneMatch(other -> other.lane() == task.lane() && provedLong(other));
  }

  void ended(Tenant task) {
    if (provedLong(task)) {
      unevenUntilMs.values().removeIf(untilMs -> untilMs <= loop.nowMs());
      unevenUntilMs.put(task.lane(), loop.nowMs() + REMEMBERED_MS);
    }
  }

  private static boolean provedLong(Tenant task) {
    return usuallyShort(task) && task.doneMs() >= FLEETING_MS;
  }

  private static boolean usuallyShort(Tenant task) {
    long usualMs = task.standing().usualMs();
    return usualMs > 0 && usualMs < FLEETING_MS;
  }
}
