package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.task.Offer;
import java.util.LinkedHashMap;

/** The slots that this worker has offered and not yet heard about, and how many to offer ahead. */
final class OpenOffers {
  /** An offer that is lost costs its slots this long. */
  private static final long LAPSE_MICROS = 2_000_000;

  private static final double RATE_WINDOW_MICROS = 250_000;
  private static final double ROUND_TRIP_SMOOTHING = 1.0 / 16;

  /** Beyond this a round trip is queueing, which more tasks ahead would only add to. */
  private static final long MAX_ROUND_TRIP_MICROS = 60_000;

  /** Tasks in hand also bridge a stall this long, such as an owner's pause or a slow sync. */
  private static final double STALL_MICROS = 20_000;

  private static final double AT_ONCE_MICROS = 500;

  private final Loop loop;
  private final LinkedHashMap<Long, Open> open = new LinkedHashMap<>();
  private int slots;
  private long lastSerial = Offer.NONE;
  private double roundTripMicros;
  private double recentEnds;
  private long lastEndMicros;

  private static final class Open {
    final long sinceMicros;
    int slots;

    Open(long sinceMicros, int slots) {
      this.sinceMicros = sinceMicros;
      this.slots = slots;
    }
  }

  OpenOffers(Loop loop) {
    this.loop = loop;
  }

  int slots() {
    return slots;
  }

  /** Answers the serial of the new offer. */
  long open(int count) {
    open.put(++lastSerial, new Open(loop.nowMicros(), count));
    slots += count;
    return lastSerial;
  }

  void taken(long serial, int count) {
    Open offer = open.get(serial);
    if (offer != null) {
      long ageMicros = Math.min(loop.nowMicros() - offer.sinceMicros, MAX_ROUND_TRIP_MICROS);
      roundTripMicros += (ageMicros - roundTripMicros) * ROUND_TRIP_SMOOTHING;
      close(serial, count);
    }
  }

  void close(long serial, int count) {
    Open offer = open.get(serial);
    if (offer != null) {
      slots -= Math.min(count, offer.slots);
      offer.slots -= count;
      if (offer.slots <= 0) {
        open.remove(serial);
      }
    }
  }

  void lapse() {
    long oldest = loop.nowMicros() - LAPSE_MICROS;
    while (!open.isEmpty() && open.firstEntry().getValue().sinceMicros < oldest) {
      slots -= open.pollFirstEntry().getValue().slots;
    }
  }

  void forgetAll() {
    open.clear();
    slots = 0;
  }

  /** Whether tasks end so often that waiting for the next is as quick as starting beside it. */
  boolean slotFreesAtOnce() {
    return recentEnds * AT_ONCE_MICROS > RATE_WINDOW_MICROS
        && loop.nowMicros() - lastEndMicros < STALL_MICROS;
  }

  void runEnded() {
    long now = loop.nowMicros();
    recentEnds = recentEnds * StrictMath.exp((lastEndMicros - now) / RATE_WINDOW_MICROS) + 1;
    lastEndMicros = now;
  }

  /**
   * The slots to offer before they are free. By Little's law, slots stay busy if as many tasks are
   * on their way as end during one round trip. With long tasks that is none.
   */
  int ahead() {
    return (int) (recentEnds * (1.5 * roundTripMicros + STALL_MICROS) / RATE_WINDOW_MICROS);
  }
}
