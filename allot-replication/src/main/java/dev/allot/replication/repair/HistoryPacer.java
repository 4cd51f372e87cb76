package dev.allot.replication.repair;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Lets one piece of history at a time come to this peer, over all its shards, and rests after each
 * is synced. A busy disk or loop therefore slows the copy, and memory stays at one piece.
 */
public final class HistoryPacer {
  private static final long REST_MICROS = 1000;
  private static final long TIMEOUT_MS = 250;

  private final Loop loop;
  private final Deque<Repair> waiting = new ArrayDeque<>();
  private @Nullable Repair asked;
  private Loop.@Nullable Timer timer;

  public HistoryPacer(Loop loop) {
    this.loop = loop;
  }

  void add(Repair repair) {
    waiting.addLast(repair);
    if (timer == null || (asked != null && !asked.needsHistory())) {
      askNext();
    }
  }

  void answered(Repair repair) {
    if (repair.equals(asked)) {
      asked = null;
      requireNonNull(timer).cancel();
      timer = loop.afterMicros(repair.urgent() ? 0 : REST_MICROS, this::askNext);
    }
  }

  /**
   * A shard that cannot open goes first. Otherwise it stays with one shard until that is whole,
   * which frees an earlier set the soonest.
   */
  private void askNext() {
    waiting.stream()
        .filter(Repair::needsHistory)
        .filter(Repair::urgent)
        .findFirst()
        .ifPresent(this::moveToFront);
    askFirst();
  }

  private void moveToFront(Repair repair) {
    waiting.remove(repair);
    waiting.addFirst(repair);
  }

  private void askFirst() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    waiting.removeIf(repair -> !repair.needsHistory());
    asked = waiting.peekFirst();
    if (asked != null) {
      asked.fetchHistory();
      timer = loop.afterMs(TIMEOUT_MS, this::passOver);
    }
  }

  private void passOver() {
    if (asked != null && waiting.remove(asked)) {
      asked.doubtSource();
      waiting.addLast(asked);
    }
    askFirst();
  }
}
