package dev.allot.worker;

import dev.allot.task.Standing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * A guess at how long a peer must start nothing, until a task fits. Both times are negative if no
 * wait would help.
 *
 * @param clearsInMs when the last task in its way should end
 * @param riskedMs what to compare peers by. It is more if many tasks must end, as one will be late.
 */
record RoomForecast(long clearsInMs, long riskedMs) {
  private static final long UNKNOWN_LENGTH_MS = 1_000;

  /** A lane that pays for a wide task will probably put the next in its place. */
  private static final long KEPT_MS = 200_000;

  private record Leaving(Tenant task, long leftMs) {}

  /**
   * Takes the tasks away in the order in which they should end, and the {@code overlooked} at once.
   * Its lane's like are no gain.
   */
  static RoomForecast of(
      Collection<Tenant> tasks,
      Set<Tenant> overlooked,
      long waitedMs,
      Prospect awaited,
      int slots,
      long memoryMb,
      Map<String, Integer> freeDevices,
      ToLongFunction<Tenant> countedMb) {
    long lackingMb = awaited.limitMb() - memoryMb;
    int lackingSlots = (awaited.guaranteed() ? awaited.slots() : 1) - slots;
    Map<String, Integer> free = new TreeMap<>(freeDevices);
    List<Leaving> leaving = new ArrayList<>();
    for (Tenant task : tasks) {
      lackingMb += countedMb.applyAsLong(task);
      lackingSlots += task.slotsKeptFrom(awaited);
      if (!task.alike(awaited)) {
        leaving.add(new Leaving(task, overlooked.contains(task) ? 0 : leftMs(task, waitedMs)));
      }
    }
    leaving.sort(Comparator.comparingLong(Leaving::leftMs));
    long waitMs = 0;
    double squares = 0;
    boolean kept = false;
    for (Iterator<Leaving> rest = leaving.iterator();
        lackingMb > 0 || lackingSlots > 0 || !hasDevices(free, awaited); ) {
      if (!rest.hasNext()) {
        return new RoomForecast(-1, -1);
      }
      Leaving next = rest.next();
      Tenant task = next.task;
      lackingMb -= countedMb.applyAsLong(task);
      lackingSlots -= task.slotsKeptFrom(awaited);
      task.devices().forEach((kind, count) -> free.merge(kind, count, Integer::sum));
      waitMs = next.leftMs;
      squares += (double) waitMs * waitMs;
      kept |=
          !overlooked.contains(task)
              && task.slots() >= Math.max(2, slots / 2.0)
              && task.lane() != awaited.lane()
              && task.standing().weight() >= 1;
    }
    return new RoomForecast(waitMs, Math.round(Math.sqrt(squares)) + (kept ? KEPT_MS : 0));
  }

  private static boolean hasDevices(Map<String, Integer> free, Tenant task) {
    return task.devices().entrySet().stream()
        .allMatch(need -> need.getValue() <= free.getOrDefault(need.getKey(), 0));
  }

  /**
   * A task that has outlasted its lane's usual length will probably go on for half as long again.
   * One of unknown length is taken to last as long as those that were waited for so far, or a
   * reservation would keep moving to whichever tasks are the youngest.
   */
  private static long leftMs(Tenant task, long waitedMs) {
    long doneMs = task.doneMs();
    long usualMs = task.standing().usualMs();
    long workMs =
        Math.max(
            (usualMs == 0 ? Math.max(UNKNOWN_LENGTH_MS, waitedMs) : usualMs) - doneMs, doneMs / 2);
    return Math.round(workMs / Math.max(task.speed(), Standing.FLOOR));
  }
}
