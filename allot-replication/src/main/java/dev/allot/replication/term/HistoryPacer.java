package dev.allot.replication.term;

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

  /** A copy of a shard that is being repaired. */
  public interface Copy {
    boolean needsHistory();

    /** Whether an owner cannot open its log until this history has arrived. */
    boolean urgent();

    void fetchHistory();

    void doubtSource();
  }

  private final Loop loop;
  private final Deque<Copy> waiting = new ArrayDeque<>();
  private @Nullable Copy asked;
  private Loop.@Nullable Timer timer;

  public HistoryPacer(Loop loop) {
    this.loop = loop;
  }

  public void add(Copy copy) {
    waiting.addLast(copy);
    if (timer == null || (asked != null && !asked.needsHistory())) {
      askNext();
    }
  }

  public void answered(Copy copy) {
    if (copy.equals(asked)) {
      asked = null;
      requireNonNull(timer).cancel();
      timer = loop.afterMicros(copy.urgent() ? 0 : REST_MICROS, this::askNext);
    }
  }

  /**
   * A shard that cannot open goes first. Otherwise it stays with one shard until that is whole,
   * which frees an earlier set the soonest.
   */
  private void askNext() {
    waiting.stream()
        .filter(Copy::needsHistory)
        .filter(Copy::urgent)
        .findFirst()
        .ifPresent(this::moveToFront);
    askFirst();
  }

  private void moveToFront(Copy copy) {
    waiting.remove(copy);
    waiting.addFirst(copy);
  }

  private void askFirst() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    waiting.removeIf(copy -> !copy.needsHistory());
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
