package dev.allot.task;

import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What evictions could free on a peer, for tasks of one shape.
 *
 * @param coming the room that there will be once the runs that are being evicted have ended
 * @param underWay some are being evicted
 * @param candidates the youngest first
 */
public record Clearance(Space coming, boolean underWay, List<Candidate> candidates) {
  /** A preemptible run, and what its end would free. */
  public record Candidate(Victim victim, Space frees) {}

  /**
   * Some of a peer's room.
   *
   * @param guaranteedSlots the slots for tasks that cannot be slowed
   */
  public record Space(int slots, int guaranteedSlots, long memoryMb, Map<String, Integer> devices) {
    public Space plus(Space other) {
      Map<String, Integer> all = new TreeMap<>(devices);
      other.devices.forEach((kind, count) -> all.merge(kind, count, Integer::sum));
      return new Space(
          slots + other.slots,
          guaranteedSlots + other.guaranteedSlots,
          memoryMb + other.memoryMb,
          all);
    }

    /** How many such tasks it holds. Only the first may count on slowing others. */
    public long holds(Bid bid, Member peer) {
      Shape shape = bid.shape();
      int width = shape.slotsOn(peer);
      long tasks =
          Math.min(Math.max(1, slots / width), guaranteedSlots / (bid.guaranteed() ? width : 1));
      tasks = shape.exclusive() && slots < width ? 0 : tasks;
      tasks = Math.min(tasks, memoryMb / Math.max(1, shape.limitMb(peer.memoryMb(), peer.slots())));
      for (Map.Entry<String, Integer> need : shape.devices().entrySet()) {
        tasks = Math.min(tasks, devices.getOrDefault(need.getKey(), 0) / need.getValue());
      }
      return Math.max(0, tasks);
    }
  }
}
