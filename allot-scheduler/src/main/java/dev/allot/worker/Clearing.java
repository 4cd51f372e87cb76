package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Occupancy;
import dev.allot.task.Preemption;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lane for which a peer's runs are being evicted. If others could backfill or take over that
 * room, the runs would have been evicted for nothing.
 */
final class Clearing {
  /** The room waits this long for the task, once the last run has ended. */
  private static final long AWAITED_MS = 1_000;

  private final Loop loop;
  private int lane = -1;
  private long untilMs;

  Clearing(Loop loop) {
    this.loop = loop;
  }

  void begin(int lender) {
    lane = lender;
    untilMs = loop.nowMs() + AWAITED_MS;
  }

  void ended(Tenant task) {
    untilMs = leaves(task) ? loop.nowMs() + AWAITED_MS : untilMs;
  }

  boolean isFor(int lender, Collection<Tenant> tasks) {
    return lane == lender && (loop.nowMs() < untilMs || tasks.stream().anyMatch(Clearing::leaves));
  }

  /** Keeps room for as many of the bid's tasks as will fit once the evicted runs have ended. */
  static Occupancy.Reserved reserved(
      Prospect awaited,
      Collection<Tenant> tasks,
      int freeSlots,
      long memoryMb,
      Map<String, Integer> freeDevices) {
    int slots = freeSlots;
    long spareMb = memoryMb;
    Map<String, Integer> devices = new TreeMap<>(freeDevices);
    for (Tenant task : tasks) {
      if (leaves(task)) {
        slots += task.paused() ? 0 : task.slots();
        task.devices().forEach((kind, count) -> devices.merge(kind, count, Integer::sum));
      } else {
        spareMb -= task.limitMb();
      }
    }
    int coming = Math.max(1, Math.min(slots, awaited.bid().slots()) / awaited.slots());
    for (Map.Entry<String, Integer> need : awaited.devices().entrySet()) {
      coming = Math.clamp(devices.getOrDefault(need.getKey(), 0) / need.getValue(), 1, coming);
    }
    int spareSlots = Math.min(freeSlots, slots - coming * awaited.slots());
    // A forecast of 0 would keep every task out, and a longer one let brief tasks take the room.
    return new Occupancy.Reserved(
        awaited.bid(),
        spareSlots > 0 ? 1 : 0,
        spareMb - coming * awaited.limitMb(),
        spareSlots,
        /* backfills= */ false);
  }

  private static boolean leaves(Tenant task) {
    return task.preemption() == Preemption.UNDER_WAY;
  }
}
