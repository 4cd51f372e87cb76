package dev.allot.scheduler.decider;

import static java.util.Objects.requireNonNullElse;

import dev.allot.task.Bid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Every lane's bids as this peer last heard them, the earliest deadline first. */
final class BidBook {
  private static final int MOST_DRAWN_FROM = 64;
  private static final int TRICKLE_SLOTS = 8;

  /** Deadlines that differ by more are not mistaken for each other by old news. */
  private static final float ALIKE_MS = 2_000;

  private static final Comparator<Entry> EARLIEST_FIRST =
      Comparator.<Entry>comparingDouble(entry -> entry.bid.deadlineMs())
          .thenComparingLong(Entry::serial);

  private final Map<Integer, List<Entry>> byLane = new HashMap<>();
  private final SequencedSet<Entry> order = new TreeSet<>(EARLIEST_FIRST);
  private final Set<Entry> blocked = new TreeSet<>(EARLIEST_FIRST);
  private long nextSerial;

  private record Entry(Bid bid, long serial) {}

  void keepOnly(Set<Integer> lanes) {
    byLane.keySet().stream().filter(lane -> !lanes.contains(lane)).toList().forEach(this::remove);
  }

  private void remove(int lane) {
    for (Entry old : requireNonNullElse(byLane.remove(lane), List.<Entry>of())) {
      order.remove(old);
      blocked.remove(old);
    }
  }

  boolean isEmpty() {
    return order.isEmpty();
  }

  /** Whether some lane wants more than a trickle, whose tasks find free slots by themselves. */
  boolean anyInEarnest() {
    return !blocked.isEmpty()
        || order.reversed().stream()
            .anyMatch(entry -> !entry.bid.modest() || entry.bid.slots() > TRICKLE_SLOTS);
  }

  /** Takes one bid that is newer than gossip, and keeps those for the lane's other shapes. */
  void hint(@Nullable Bid bid) {
    if (bid != null) {
      List<Bid> all = new ArrayList<>(List.of(bid));
      byLane.getOrDefault(bid.lane(), List.of()).stream()
          .map(Entry::bid)
          .filter(old -> !old.shape().equals(bid.shape()))
          .forEach(all::add);
      replace(bid.lane(), all);
    }
  }

  void replace(int lane, List<Bid> bids) {
    remove(lane);
    List<Entry> entries = new ArrayList<>(bids.size());
    for (Bid bid : bids) {
      Entry entry = new Entry(bid, nextSerial++);
      entries.add(entry);
      order.add(entry);
      if (bid.blocked()) {
        blocked.add(entry);
      }
    }
    byLane.put(lane, entries);
  }

  /** The earliest of the lanes that find no other room, and could use this. */
  @Nullable Bid firstBlocked(Predicate<Bid> fits) {
    for (Entry entry : blocked) {
      if (fits.test(entry.bid)) {
        return entry.bid;
      }
    }
    return null;
  }

  /**
   * The earliest bid that fits. All owners go by the same old news, so where they hand out many
   * slots in its time, they draw by lot among the earliest bids that would take that many.
   */
  @Nullable Bid first(Predicate<Bid> fits, double slotsMeanwhile, RandomGenerator random) {
    Bid drawn = null;
    double slots = 0;
    int count = 0;
    float lastMs = Float.MAX_VALUE;
    for (Entry entry : order) {
      Bid bid = entry.bid;
      if (bid.deadlineMs() > lastMs) {
        break;
      }
      if (fits.test(bid)) {
        lastMs = drawn == null ? bid.deadlineMs() + ALIKE_MS : lastMs;
        slots += bid.slots();
        drawn = drawn == null || random.nextDouble() * slots < bid.slots() ? bid : drawn;
        if (slots >= slotsMeanwhile || ++count == MOST_DRAWN_FROM || bid.blocked()) {
          break;
        }
      }
    }
    return drawn;
  }
}
