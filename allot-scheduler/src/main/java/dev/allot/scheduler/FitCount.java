package dev.allot.scheduler;

import com.google.common.collect.Iterables;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The peers that a shape fits, as they follow from ring to ring. Each lane may have shapes of its
 * own, so a walk over the fleet for each would be the largest cost of a view.
 */
final class FitCount {
  private final Shape shape;
  private final SortedMultiset<Integer> widths = TreeMultiset.create();
  private Map<SlotSet.Packing, BitSet> uneven = new LinkedHashMap<>();
  private BitSet fitting = new BitSet();
  private long slots;
  private long byDevices;
  private RingStep step;

  /** Counts the peers of the ring that this step made. */
  FitCount(Shape shape, List<Member> peers, RingStep step) {
    this.shape = shape;
    this.step = step;
    for (int place = 0; place < peers.size(); place++) {
      add(place, peers.get(place));
    }
  }

  /** The last that it has followed. */
  RingStep step() {
    return step;
  }

  /** Earlier fits keep their sets. */
  void follow(RingStep next) {
    step = next;
    fitting = next.move(fitting);
    uneven = new LinkedHashMap<>(uneven);
    uneven.replaceAll((_, places) -> next.move(places));
    uneven.values().removeIf(BitSet::isEmpty);
    next.going().stream().filter(shape::fits).forEach(peer -> count(peer, -1));
    next.coming().forEach(this::add);
  }

  private void add(int place, Member peer) {
    if (shape.fits(peer)) {
      count(peer, 1);
      fitting.set(place);
      if (peer.slots() % shape.slotsOn(peer) > 0) {
        SlotSet.Packing packing = SlotSet.Packing.of(shape.slotsOn(peer), peer.slots());
        uneven.computeIfAbsent(packing, _ -> new BitSet()).set(place);
      }
    }
  }

  private void count(Member peer, int sign) {
    int width = shape.slotsOn(peer);
    widths.setCount(width, widths.count(width) + sign);
    slots += (long) sign * peer.slots();
    byDevices += sign * Math.min(peer.slots(), width * tasksByDevices(peer));
  }

  private long tasksByDevices(Member peer) {
    long tasks = Integer.MAX_VALUE;
    for (Map.Entry<String, Integer> need : shape.devices().entrySet()) {
      tasks = Math.min(tasks, peer.devices().getOrDefault(need.getKey(), 0) / need.getValue());
    }
    return tasks;
  }

  Ring.Fit among(int peers) {
    int members = shape.members();
    boolean scarce = widths.size() < peers || !shape.devices().isEmpty();
    if (widths.size() < members) {
      SlotSet none = SlotSet.allAt(new BitSet());
      return new Ring.Fit(none, 0, 0, 0, members * shape.slots(), scarce || shape.isGang());
    }
    int width = members * Iterables.get(widths, members - 1);
    return new Ring.Fit(
        new SlotSet(fitting, uneven), widths.size(), slots, byDevices, width, scarce);
  }
}
