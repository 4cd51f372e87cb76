package dev.allot.replication.term;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets only a few of this peer's shards gather a patch of several pages at a time, in the order of
 * their asking. A peer that is far behind would otherwise hold one in memory for every shard.
 */
public final class PatchLine {
  private static final int AT_ONCE = 2;

  /** A repair that wants a turn. */
  public interface Waiter {
    boolean over();
  }

  private final Set<Waiter> line = new LinkedHashSet<>();

  /** Joins the line, unless it is in it. A turn lasts until it leaves, or its repair ends. */
  public boolean hasTurn(Waiter waiter) {
    line.removeIf(Waiter::over);
    line.add(waiter);
    return line.stream().limit(AT_ONCE).anyMatch(waiter::equals);
  }

  public boolean leave(Waiter waiter) {
    return line.remove(waiter);
  }
}
