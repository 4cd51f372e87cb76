package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Picks the other owner that a free slot should go to, from wants that may be out of date. */
final class Takers {
  /** A slot that this many owners have passed on is chasing wants that have ended. */
  private static final int CHASE_HOPS = 3;

  /** With each hop, a slot settles for a borrower whose deadline is this much later. */
  private static final double PATIENCE_PER_HOP = 0.025;

  private static final int MAX_HOPS_UNWANTED = 8;

  /**
   * Owners that each look earlier to the other would pass a slot to and fro until the next report.
   */
  private static final int MAX_HOPS_BORROWED = 32;

  private final Context context;
  private final Board board;

  /** One want of one owner. */
  record Taker(Board.Notice notice, int index) {
    PeerId owner() {
      return notice.owner;
    }

    Want want() {
      return notice.wants.get(index);
    }

    long unmet() {
      return notice.unmet[index];
    }

    void served() {
      notice.unmet[index]--;
    }
  }

  Takers(Context context, Board board) {
    this.context = context;
    this.board = board;
  }

  /** Null if the slot should stay. {@code local} is the best standing here, if any task waits. */
  @Nullable Taker aheadOf(@Nullable Standing local, int hops, Predicate<Want> canServe) {
    Taker urgent = hops < CHASE_HOPS || local == null ? mostUrgent(local, canServe) : null;
    if (urgent != null) {
      return urgent;
    }
    boolean tooFarAhead =
        local != null
            && hops < MAX_HOPS_BORROWED
            && local.urgency() == Urgency.BORROW
            && local.deadline() > Standing.MARGIN + hops * PATIENCE_PER_HOP;
    return tooFarAhead || (local == null && hops < MAX_HOPS_UNWANTED)
        ? anyBefore(local, canServe)
        : null;
  }

  /**
   * Every owner sees the same wants, so each draws two of the most urgent by size and takes the
   * earlier deadline. If all took the very earliest, they would swamp it.
   */
  private @Nullable Taker mostUrgent(@Nullable Standing local, Predicate<Want> canServe) {
    List<Taker> takers = before(local, canServe, true);
    if (takers.isEmpty()) {
      return null;
    }
    Urgency best =
        Collections.min(takers, Comparator.comparing(taker -> taker.want().standing()))
            .want()
            .standing()
            .urgency();
    takers.removeIf(taker -> taker.want().standing().urgency() != best);
    Taker first = draw(takers, Taker::unmet);
    Taker second = draw(takers, Taker::unmet);
    return first.want().standing().compareTo(second.want().standing()) <= 0 ? first : second;
  }

  /**
   * Spreads slots that nobody is owed over the lanes by their shares, not on whoever is nearest.
   */
  private @Nullable Taker anyBefore(@Nullable Standing local, Predicate<Want> canServe) {
    List<Taker> takers = before(local, canServe, false);
    takers.removeIf(taker -> taker.want().standing().urgency().compareTo(Urgency.OWED) < 0);
    return takers.isEmpty() ? null : draw(takers, taker -> taker.want().rate());
  }

  private List<Taker> before(
      @Nullable Standing local, Predicate<Want> canServe, boolean unmetOnly) {
    List<Taker> takers = new ArrayList<>();
    for (Board.Notice notice : board.notices()) {
      for (int i = 0; i < notice.unmet.length; i++) {
        Want want = notice.wants.get(i);
        boolean earlier = local == null || want.standing().clearlyBefore(local);
        if (earlier
            && (notice.unmet[i] > 0 || !unmetOnly)
            && !notice.owner.equals(context.self())
            && canServe.test(want)) {
          takers.add(new Taker(notice, i));
        }
      }
    }
    return takers;
  }

  private Taker draw(List<Taker> takers, ToDoubleFunction<Taker> weight) {
    double ticket = context.random().nextDouble() * takers.stream().mapToDouble(weight).sum();
    for (Taker taker : takers) {
      ticket -= weight.applyAsDouble(taker);
      if (ticket < 0) {
        return taker;
      }
    }
    return takers.getLast();
  }
}
