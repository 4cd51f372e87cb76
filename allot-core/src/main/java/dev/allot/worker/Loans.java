package dev.allot.worker;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.task.Slot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The slots that this worker has lent to owners and not yet been given tasks for. */
final class Loans {
  /** A loan that nobody renews lapses, so a lost message costs one slot for this long. */
  private static final long LAPSE_MS = 3_000;

  private static final long AHEAD_LAPSE_MS = 200;

  /** Loans that came back later than this were idle, and say nothing of the round trip. */
  private static final long MAX_ROUND_TRIP_MICROS = 60_000;

  private static final double RATE_WINDOW_MICROS = 100_000;
  private static final double ROUND_TRIP_SMOOTHING = 1.0 / 16;
  private static final double AHEAD_MARGIN = 1.5;

  /** Tasks in hand bridge a stall this long, such as an owner's pause or a slow sync. */
  private static final double STALL_MICROS = 20_000;

  /** With fewer recent ends than this, the next one is too far off to hold a task for. */
  private static final int MIN_RECENT_ENDS = 8;

  /** Longer tasks lose little to a round trip, and many that end together foretell no more ends. */
  private static final long MAX_SHORT_RUN_MS = 400;

  private final PeerId self;
  private final Loop loop;
  private final Map<Long, Loan> firm = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Loan> ahead = new LinkedHashMap<>();
  private long nextSerial;
  private double roundTripMicros;
  private double recentEnds;
  private long lastEndMicros;

  private record Loan(PeerId holder, long sinceMicros, boolean renewed) {}

  Loans(PeerId self, Loop loop) {
    this.self = self;
    this.loop = loop;
  }

  /** The free slots that are promised to owners. */
  int firmCount() {
    return firm.size();
  }

  Slot lend(PeerId to, boolean early) {
    (early ? ahead : firm).put(nextSerial, new Loan(to, loop.nowMicros(), false));
    return new Slot(self, nextSerial++, early, 0);
  }

  /** Ends a loan that a task has come for, and answers whether it was firm. */
  boolean redeem(long serial) {
    Loan loan = firm.remove(serial);
    boolean wasFirm = loan != null;
    if (!wasFirm) {
      loan = ahead.remove(serial);
    }
    if (loan != null && !loan.renewed()) {
      long ageMicros = loop.nowMicros() - loan.sinceMicros();
      if (ageMicros < MAX_ROUND_TRIP_MICROS) {
        roundTripMicros += (ageMicros - roundTripMicros) * ROUND_TRIP_SMOOTHING;
      }
    }
    return wasFirm;
  }

  /**
   * Answers false if the loan has lapsed. A place in line becomes a firm loan, of the next slot to
   * come free.
   */
  boolean renew(long serial, PeerId holder) {
    boolean live = firm.containsKey(serial) || ahead.remove(serial) != null;
    if (live) {
      firm.put(serial, new Loan(holder, loop.nowMicros(), true));
    }
    return live;
  }

  void lapse(Predicate<PeerId> holderAnswers) {
    long oldest = loop.nowMicros() - LAPSE_MS * 1000;
    firm.values()
        .removeIf(loan -> loan.sinceMicros() < oldest || !holderAnswers.test(loan.holder()));
  }

  /**
   * Ends the firm loans made or last renewed before a time, and gives them by their last known
   * holders.
   */
  ListMultimap<PeerId, Long> endOlderThan(long oldestMicros) {
    ListMultimap<PeerId, Long> serials = LinkedListMultimap.create();
    firm.forEach(
        (serial, loan) -> {
          if (loan.sinceMicros() < oldestMicros) {
            serials.put(loan.holder(), serial);
          }
        });
    serials.values().forEach(firm::remove);
    return serials;
  }

  void recallAll() {
    firm.clear();
    ahead.clear();
  }

  void runEnded(long ranMs) {
    long now = loop.nowMicros();
    int ends = ranMs <= MAX_SHORT_RUN_MS ? 1 : 0;
    recentEnds = recentEnds * StrictMath.exp((lastEndMicros - now) / RATE_WINDOW_MICROS) + ends;
    lastEndMicros = now;
  }

  /**
   * Whether to ask for a task ahead of a free slot. By Little's law, slots stay busy if as many
   * tasks are on their way as end during one round trip.
   */
  boolean wantsAhead(int tasksHeld) {
    long oldest = loop.nowMicros() - AHEAD_LAPSE_MS * 1000;
    while (!ahead.isEmpty() && ahead.firstEntry().getValue().sinceMicros() < oldest) {
      ahead.pollFirstEntry();
    }
    if (recentEnds < MIN_RECENT_ENDS) {
      return false;
    }
    double coveredMicros = AHEAD_MARGIN * roundTripMicros + STALL_MICROS;
    return ahead.size() + tasksHeld < Math.round(recentEnds * coveredMicros / RATE_WINDOW_MICROS);
  }
}
