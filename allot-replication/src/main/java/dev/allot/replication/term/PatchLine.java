package dev.allot.replication.term;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets only a few of this peer's shards gather a patch of several pages at a time, in the order of
 * their asking. A peer that is far behind would otherwise hold one in memory for every shard.
 */
public final class PatchLine {
  private static final int AT_ONCE = 2;

  /** Each waits for one page at a time, so more of them are faster, while they hold little. */
  private static final int AT_ONCE_IF_SMALL = 6;

  private static final long SMALL_BYTES = 32 << 20;

  /** A repair that wants a turn. */
  public interface Waiter {
    boolean over();

    long heldBytes();

    /** Another has left the line. */
    void tryTurn();
  }

  private final Set<Waiter> line = new LinkedHashSet<>();

  /** Joins the line, unless it is in it. A turn lasts until it leaves, or its repair ends. */
  public boolean hasTurn(Waiter waiter) {
    line.removeIf(Waiter::over);
    line.add(waiter);
    long heldBytes = line.stream().mapToLong(Waiter::heldBytes).sum();
    int turns = heldBytes < SMALL_BYTES ? AT_ONCE_IF_SMALL : AT_ONCE;
    return line.stream().limit(turns).anyMatch(waiter::equals);
  }

  public boolean leave(Waiter waiter) {
    boolean left = line.remove(waiter);
    if (left) {
      line.removeIf(Waiter::over);
      line.stream().limit(AT_ONCE_IF_SMALL).toList().forEach(Waiter::tryTurn);
    }
    return left;
  }
}
