package dev.allot.scheduler;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The slots that some tasks can fill: those of some peers, less a few on each. Tasks of 3 slots can
 * fill only 6 of a peer's 8, but together with tasks of 5 they can fill them all.
 *
 * @param places those of the peers, on the ring
 * @param uneven the places at which slots are left over, by what fills the others
 */
public record SlotSet(BitSet places, Map<Packing, BitSet> uneven) {
  /** Tasks of these widths on a peer of so many slots, and the fewest that they can leave over. */
  public record Packing(BitSet widths, int slots, int leftOver) {
    static Packing of(int width, int slots) {
      BitSet widths = new BitSet();
      widths.set(width);
      return new Packing(widths, slots, slots % width);
    }

    Packing with(Packing other) {
      BitSet all = (BitSet) widths.clone();
      all.or(other.widths);
      BitSet sums = new BitSet();
      for (int sum = 0; sum <= slots; sum = sums.nextSetBit(sum + 1)) {
        int before = sum;
        all.stream().forEach(width -> sums.set(before + width));
      }
      return new Packing(all, slots, slots - sums.previousSetBit(slots));
    }

    /** Of 5 slots, widths of 2 or of 3 add nothing to one of 4, but together they do. */
    boolean within(Packing other) {
      return widths.stream().allMatch(other::outfills);
    }

    /** Whether that width is a multiple of one of these, or runs alone and fills no more. */
    private boolean outfills(int width) {
      boolean alone = width + Math.min(width, widths.nextSetBit(0)) > slots;
      return (alone && width <= slots - leftOver)
          || widths.stream().anyMatch(own -> width % own == 0);
    }
  }

  public static SlotSet allAt(BitSet places) {
    return new SlotSet(places, Map.of());
  }

  /** Whether it has all the slots of its peers. */
  public boolean even() {
    return uneven.isEmpty();
  }

  /** Whether it has that peer, and leaves fewer than so many of its slots over. */
  public boolean crowdsOut(int place, int slots) {
    return places.get(place)
        && uneven.entrySet().stream()
            .noneMatch(each -> each.getValue().get(place) && each.getKey().leftOver() >= slots);
  }

  public boolean hasPlacesOf(SlotSet other) {
    return places.equals(other.places) || without(other.places, places).isEmpty();
  }

  public long count(Ring ring) {
    return places.stream().mapToLong(place -> ring.at(place).slots()).sum() - leftOver();
  }

  private long leftOver() {
    long count = 0;
    for (Map.Entry<Packing, BitSet> each : uneven.entrySet()) {
      count += (long) each.getKey().leftOver() * each.getValue().cardinality();
    }
    return count;
  }

  /** Whether its tasks, mixed with the other's, fill no slot that those alone could not. */
  public boolean within(SlotSet other) {
    if (!other.hasPlacesOf(this)) {
      return false;
    }
    for (Map.Entry<Packing, BitSet> theirs : other.uneven.entrySet()) {
      BitSet beyond = (BitSet) places.clone();
      beyond.and(theirs.getValue());
      uneven.forEach(
          (own, at) -> {
            if (at.intersects(beyond) && own.within(theirs.getKey())) {
              beyond.andNot(at);
            }
          });
      if (!beyond.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  public SlotSet union(SlotSet other) {
    BitSet both = (BitSet) places.clone();
    both.or(other.places);
    Map<Packing, BitSet> mixed = new LinkedHashMap<>();
    uneven.forEach((own, at) -> add(mixed, own, without(at, other.places)));
    other.uneven.forEach(
        (theirs, there) -> {
          add(mixed, theirs, without(there, places));
          uneven.forEach(
              (own, at) -> add(mixed, own.with(theirs), without(at, without(at, there))));
        });
    return new SlotSet(both, mixed);
  }

  private static void add(Map<Packing, BitSet> uneven, Packing packing, BitSet at) {
    if (packing.leftOver() > 0 && !at.isEmpty()) {
      uneven.computeIfAbsent(packing, _ -> new BitSet()).or(at);
    }
  }

  private static BitSet without(BitSet places, BitSet others) {
    BitSet rest = (BitSet) places.clone();
    rest.andNot(others);
    return rest;
  }
}
