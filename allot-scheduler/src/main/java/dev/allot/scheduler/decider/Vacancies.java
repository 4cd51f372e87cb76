package dev.allot.scheduler.decider;

import dev.allot.scheduler.Ring;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.Shape;
import dev.allot.view.Member;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The free slots that gossip has told of, less those that this owner has since tried to fill. */
public final class Vacancies {
  private static final int MOST_PASSED_OVER = 32;

  private final Ring ring;
  private final int[] free;
  private final BitSet vacant = new BitSet();

  Vacancies(Ring ring, List<Vacancy> told) {
    this.ring = ring;
    free = new int[ring.size()];
    for (Vacancy vacancy : told) {
      int place = ring.placeOf(vacancy.worker());
      if (place >= 0) {
        free[place] = vacancy.slots();
        vacant.set(place);
      }
    }
  }

  /** The first peer from this place on that has room for such a task, and is {@code wanted}. */
  public @Nullable Member find(int from, Shape shape, Predicate<Member> wanted) {
    int place = from;
    int passedOver = 0;
    for (int left = vacant.cardinality(); left > 0 && passedOver < MOST_PASSED_OVER; left--) {
      place = vacant.nextSetBit(place) < 0 ? vacant.nextSetBit(0) : vacant.nextSetBit(place);
      Member peer = ring.at(place);
      if (shape.fits(peer) && shape.slotsOn(peer) <= free[place]) {
        if (wanted.test(peer)) {
          return peer;
        }
        passedOver++;
      }
      place++;
    }
    return null;
  }

  public void take(Member peer, int slots) {
    int place = ring.placeOf(peer.id());
    free[place] -= slots;
    vacant.set(place, free[place] > 0);
  }
}
