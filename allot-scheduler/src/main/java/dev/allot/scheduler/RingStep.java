package dev.allot.scheduler;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.Collection;
import java.util.SortedMap;

/** How one {@link Ring} became the next. A peer whose entry changed both goes and comes. */
final class RingStep {
  /** By their places on the earlier ring. */
  private final SortedMap<Integer, Member> going;

  /** By their places on the later ring. */
  private final SortedMap<Integer, Member> coming;

  RingStep(SortedMap<Integer, Member> going, SortedMap<Integer, Member> coming) {
    this.going = going;
    this.coming = coming;
  }

  Collection<Member> going() {
    return going.values();
  }

  SortedMap<Integer, Member> coming() {
    return coming;
  }

  /** The new places of those of the peers that stay. Neighbours move together. */
  BitSet move(BitSet places) {
    BitSet moved = new BitSet();
    PeekingIterator<Integer> gaps = Iterators.peekingIterator(going.keySet().iterator());
    PeekingIterator<Integer> taken = Iterators.peekingIterator(coming.keySet().iterator());
    for (int from = 0, to = 0; from < places.length(); ) {
      int untilGap = gaps.hasNext() ? gaps.peek() - from : Integer.MAX_VALUE;
      int untilTaken = taken.hasNext() ? taken.peek() - to : Integer.MAX_VALUE;
      if (untilGap == 0) {
        from = gaps.next() + 1;
      } else if (untilTaken == 0) {
        to = taken.next() + 1;
      } else {
        int length = Math.min(places.length() - from, Math.min(untilGap, untilTaken));
        copy(places.get(from, from + length), moved, to);
        from += length;
        to += length;
      }
    }
    return moved;
  }

  private static void copy(BitSet part, BitSet whole, int at) {
    for (int first = part.nextSetBit(0); first >= 0; ) {
      int end = part.nextClearBit(first);
      whole.set(at + first, at + end);
      first = part.nextSetBit(end);
    }
  }
}
