package dev.allot.scheduler.budget;

import dev.allot.env.PeerId;
import dev.allot.task.Offer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The offers that a busy owner keeps for its next tasks, while the pool has slots to spare. It uses
 * first those of the workers that offer most. Workers offer slots to the owners whose tasks they
 * run, so its tasks gather on a few, and travel in large batches.
 */
final class KeptOffers {
  /** An offer is kept for between half of this and all of it. */
  private static final long KEPT_MS = 300;

  private final Map<PeerId, Room> rooms = new LinkedHashMap<>();
  private long sweptAtMs;

  private record Kept(Offer offer, long sinceMs) {}

  /** One worker's offers, the oldest first. */
  static final class Room {
    final PeerId worker;
    private final Deque<Kept> offers = new ArrayDeque<>();
    private int slots;

    /** Those of its slots that are probably idle. The others are offered ahead of tasks' ends. */
    private int idle;

    private Room(PeerId worker) {
      this.worker = worker;
    }

    /** The taker answers what it has left of an offer. */
    void give(boolean onlyIdle, UnaryOperator<Offer> taker) {
      boolean wanted = true;
      while (wanted && slots > 0 && (idle > 0 || !onlyIdle)) {
        Kept first = offers.removeFirst();
        int shown = onlyIdle ? Math.min(idle, first.offer.slots()) : first.offer.slots();
        Offer left = taker.apply(first.offer.withSlots(shown));
        int taken = shown - left.slots();
        slots -= taken;
        idle -= taken;
        if (taken < first.offer.slots()) {
          offers.addFirst(new Kept(left.withSlots(first.offer.slots() - taken), first.sinceMs));
        }
        wanted = left.slots() == 0;
      }
    }
  }

  boolean isEmpty() {
    return rooms.isEmpty();
  }

  void add(Offer offer, long nowMs) {
    Room room = rooms.computeIfAbsent(offer.worker(), Room::new);
    room.offers.add(new Kept(offer, nowMs));
    room.slots += offer.slots();
    room.idle = (int) offer.terms().occupancy().idleSlots();
  }

  /** The best first. */
  List<Room> rooms() {
    rooms.values().removeIf(room -> room.slots == 0);
    List<Room> ranked = new ArrayList<>(rooms.values());
    ranked.sort(Comparator.comparingInt(room -> -room.slots));
    return ranked;
  }

  /** Old offers go together, so that a worker hears of them in one packet. */
  void removeOld(long nowMs, Consumer<Offer> action) {
    if (nowMs - sweptAtMs >= KEPT_MS / 2) {
      sweptAtMs = nowMs;
      removeUpTo(nowMs - KEPT_MS / 2, action);
    }
  }

  void removeAll(Consumer<Offer> action) {
    removeUpTo(Long.MAX_VALUE, action);
  }

  private void removeUpTo(long lastMs, Consumer<Offer> action) {
    for (Room room : rooms.values()) {
      while (room.slots > 0 && room.offers.getFirst().sinceMs <= lastMs) {
        Offer offer = room.offers.removeFirst().offer;
        room.slots -= offer.slots();
        action.accept(offer);
      }
    }
    rooms.values().removeIf(room -> room.slots == 0);
  }
}
