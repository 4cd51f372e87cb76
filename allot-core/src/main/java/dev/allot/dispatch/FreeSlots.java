package dev.allot.dispatch;

import com.google.common.collect.Iterables;
import dev.allot.task.Shape;
import dev.allot.task.Slot;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The slots on loan to this owner, arranged on the placement ring by their workers' ids. */
final class FreeSlots {
  private final NavigableMap<Long, Lender> ring = new TreeMap<>();
  private int count;

  /** A slot, and when it came. */
  record Loan(Slot slot, long sinceMs) {}

  /** A worker with at least one slot here. */
  record Lender(Member peer, Deque<Loan> loans) {
    Slot first() {
      return loans.getFirst().slot();
    }
  }

  int count() {
    return count;
  }

  Collection<Lender> lenders() {
    return ring.values();
  }

  void add(Member peer, Loan loan) {
    ring.computeIfAbsent(peer.id().bits(), _ -> new Lender(peer, new ArrayDeque<>()))
        .loans()
        .add(loan);
    count++;
  }

  /** How far the slots here have come, judged by one of them. There must be one. */
  int hops() {
    return ring.firstEntry().getValue().first().hops();
  }

  boolean anyFits(Shape shape) {
    if (shape.plain()) {
      return count > 0;
    }
    for (Lender lender : ring.values()) {
      if (shape.fits(lender.peer())) {
        return true;
      }
    }
    return false;
  }

  /**
   * The first eligible worker along the ring from a point. One that has too few slots here, or
   * labels that the task does not need, is taken only if there is no other.
   */
  @Nullable Lender find(Shape shape, long point) {
    return find(shape, point, _ -> true);
  }

  /** The same, but among workers that fit equally well, one that is {@code preferred}. */
  @Nullable Lender find(Shape shape, long point, Predicate<Lender> preferred) {
    Lender best = null;
    int leastMisfit = Integer.MAX_VALUE;
    for (Lender lender :
        Iterables.concat(ring.tailMap(point, true).values(), ring.headMap(point, false).values())) {
      int misfit = 2 * misfit(lender, shape) + (preferred.test(lender) ? 0 : 1);
      if (misfit < leastMisfit && shape.fits(lender.peer())) {
        best = lender;
        leastMisfit = misfit;
      }
      if (leastMisfit == 0) {
        break;
      }
    }
    return best;
  }

  Slot take(Lender lender) {
    Loan loan = lender.loans().removeFirst();
    count--;
    if (lender.loans().isEmpty()) {
      ring.remove(lender.peer().id().bits());
    }
    return loan.slot();
  }

  void removeIf(Predicate<Slot> gone) {
    ring.values().forEach(lender -> lender.loans().removeIf(loan -> gone.test(loan.slot())));
    ring.values().removeIf(lender -> lender.loans().isEmpty());
    count = ring.values().stream().mapToInt(lender -> lender.loans().size()).sum();
  }

  void clear() {
    ring.clear();
    count = 0;
  }

  private static int misfit(Lender lender, Shape shape) {
    int slotsShort = Math.max(0, shape.slots() - lender.loans().size());
    return 2 * slotsShort + (lender.peer().labels().size() > shape.labels().size() ? 1 : 0);
  }
}
