package dev.allot.task;

import dev.allot.env.PeerId;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's invitation to send it tasks. An owner uses it, passes it on or declines it at once. It
 * binds nobody: one that is lost lapses, and the worker alone decides what runs.
 *
 * @param serial from 1
 * @param free false if borrowers run in these slots, which only a lane that can pay may then take
 * @param memoryMb the most that the limits of the tasks that are sent may add up to
 * @param guaranteedSlots the slots that the worker has for tasks that cannot be slowed
 * @param devices those that no task holds
 * @param hops how often owners have passed it on
 */
public record Offer(
    PeerId worker,
    long serial,
    int slots,
    boolean free,
    long memoryMb,
    int guaranteedSlots,
    Map<String, Integer> devices,
    int hops,
    Terms terms) {

  /**
   * What deciders need to know of an offer.
   *
   * @param freedBy the lane whose task has just ended there, or a negative number
   * @param keptSlots the width of that task, if its lane has the first right to its room; or 0
   * @param peakMb the most memory that such wide tasks have lately held there, or 0
   * @param idleMs for how long its slots have been free
   * @param waiter the earliest bid that the worker has just turned away, which gossip may lack
   */
  public record Terms(
      int freedBy,
      int keptSlots,
      long peakMb,
      long idleMs,
      @Nullable Bid waiter,
      Occupancy occupancy) {
    public Terms refusing(List<Integer> lanes) {
      if (lanes.isEmpty()) {
        return this;
      }
      var refusing =
          new Occupancy(
              occupancy.idleSlots(),
              occupancy.slowable(),
              occupancy.crowding(),
              occupancy.reserved(),
              lanes);
      return new Terms(freedBy, keptSlots, peakMb, idleMs, waiter, refusing);
    }

    Terms less(int slots, long memoryMb) {
      return new Terms(freedBy, keptSlots, peakMb, idleMs, waiter, occupancy.less(slots, memoryMb));
    }
  }

  /** The serial in a claim that answers no offer. */
  public static final long NONE = 0;

  /** Whether it has all that the task needs and that cannot be squeezed. */
  public boolean holds(Shape shape, Member peer) {
    return shape.fits(peer)
        && shape.limitMb(peer.memoryMb(), peer.slots()) <= memoryMb
        && (shape.slowable() || shape.slotsOn(peer) <= guaranteedSlots)
        && (!shape.exclusive() || (free && terms.occupancy.idleSlots() >= peer.slots()))
        && shape.findsDevicesIn(devices);
  }

  /** What is left of it once such a task has been sent. */
  public Offer less(Shape shape, Member peer) {
    int taken = shape.slotsOn(peer);
    long limitMb = shape.limitMb(peer.memoryMb(), peer.slots());
    Map<String, Integer> left = devices;
    if (!shape.devices().isEmpty()) {
      left = new TreeMap<>(devices);
      for (Map.Entry<String, Integer> need : shape.devices().entrySet()) {
        left.merge(need.getKey(), -need.getValue(), Integer::sum);
      }
    }
    return new Offer(
        worker,
        serial,
        slots - taken,
        free,
        memoryMb - limitMb,
        guaranteedSlots - (shape.slowable() ? 0 : taken),
        left,
        hops,
        terms.less(taken, limitMb));
  }

  public Offer withSlots(int count) {
    return new Offer(worker, serial, count, free, memoryMb, guaranteedSlots, devices, hops, terms);
  }

  public Offer passedOn(int count) {
    return new Offer(
        worker, serial, count, free, memoryMb, guaranteedSlots, devices, hops + 1, terms);
  }
}
