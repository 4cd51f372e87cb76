package dev.allot.scheduler.decider;

import dev.allot.task.Victim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The runs that one decider has lately had evicted, which gossip may not count yet. */
final class Victims {
  private static final long GOSSIPED_MS = 1_000;

  private final PoolPicture pool;
  private final Map<Integer, Reckoned> lately = new HashMap<>();

  private record Reckoned(Evictable lane, long untilMs) {}

  Victims(PoolPicture pool) {
    this.pool = pool;
  }

  void tick(long nowMs) {
    lately.values().removeIf(each -> each.untilMs <= nowMs);
  }

  /** Whether this run may go as well as those. */
  boolean mayGo(Victim victim, List<Victim> chosen, EvictionBudget.Need need) {
    Evictable lane = standingOf(victim.lane());
    if (lane == null) {
      return false;
    }
    if (chosen.stream().anyMatch(victim::isOfClaimOf)) {
      return true;
    }
    for (Victim other : distinct(chosen)) {
      lane = other.lane() == victim.lane() ? lane.less(other) : lane;
    }
    return EvictionBudget.allows(lane, victim, need, pool);
  }

  /** Each member of a gang stands for all of it. */
  static List<Victim> distinct(List<Victim> victims) {
    List<Victim> claims = new ArrayList<>();
    for (Victim victim : victims) {
      if (claims.stream().noneMatch(victim::isOfClaimOf)) {
        claims.add(victim);
      }
    }
    return claims;
  }

  void evicted(Victim victim, long nowMs) {
    Evictable lane = standingOf(victim.lane());
    if (lane != null) {
      lately.put(victim.lane(), new Reckoned(lane.less(victim), nowMs + GOSSIPED_MS));
    }
  }

  @Nullable Evictable standingOf(int lane) {
    Reckoned own = lately.get(lane);
    return own == null ? pool.of(lane).evictable() : own.lane;
  }
}
