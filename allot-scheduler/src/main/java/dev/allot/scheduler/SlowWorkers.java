package dev.allot.scheduler;

import dev.allot.env.PeerId;
import dev.allot.task.OwnerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The workers that would keep an urgent task waiting much longer than others, as one owner knows
 * them. Slowness is relative, so a quarter of any pool is quick. See journal/urgent-starts.md.
 */
public final class SlowWorkers {
  /** A worker is slow if it takes this many times as long as the pool's lower quartile. */
  private static final int TIMES_USUAL = 2;

  /** By then gossip has brought a newcomer's own word. */
  private static final long UNHEARD_MS = 1_500;

  /**
   * An owner that is slow itself finds everyone late, so it may name only one worker in so many.
   */
  private static final int NAMES_ONE_IN = 16;

  private final SequencedMap<PeerId, Sighting> late = new LinkedHashMap<>();
  private final Map<PeerId, Sighting> newcomers = new HashMap<>();
  private final Map<PeerId, Integer> delaysMs = new HashMap<>();
  private List<StartDelay> heard = List.of();
  private Ring ring = new Ring();
  private long mostMs;
  private boolean any;

  private record Sighting(int ms, long untilMs) {}

  public boolean has(PeerId worker) {
    return any && delaysMs.getOrDefault(worker, 0) > mostMs;
  }

  public boolean any() {
    return any;
  }

  /** A worker that joins the ring, or comes back to it, has yet to show its speed. */
  public void follow(Ring next, long nowMs) {
    if (ring.size() > 0) {
      Sighting unproven = new Sighting(OwnerMessage.Spare.UNPROVEN_MS, nowMs + UNHEARD_MS);
      next.newSince(ring).forEach(worker -> newcomers.put(worker, unproven));
    }
    ring = next;
    rank(nowMs);
  }

  public void hear(List<StartDelay> gossip, long nowMs) {
    heard = gossip;
    rank(nowMs);
  }

  /** No worker can see that its own link is slow. */
  public void answeredLate(PeerId worker, long tookMs, long untilMs) {
    int ms = (int) Math.min(tookMs, OwnerMessage.Spare.MOST_DELAY_MS);
    late.putLast(worker, new Sighting(ms, untilMs));
    while (late.size() > 1 + ring.size() / NAMES_ONE_IN) {
      late.pollFirstEntry();
    }
    delaysMs.merge(worker, ms, Math::max);
    any |= ms > mostMs;
  }

  /** What this owner has seen for itself. */
  public List<StartDelay> seen() {
    List<StartDelay> seen = new ArrayList<>();
    late.forEach((worker, sighting) -> seen.add(new StartDelay(worker, sighting.ms)));
    return seen;
  }

  private void rank(long nowMs) {
    delaysMs.clear();
    heard.forEach(each -> delaysMs.merge(each.worker(), each.ms(), Math::max));
    for (Map<PeerId, Sighting> own : List.of(late, newcomers)) {
      own.values().removeIf(sighting -> sighting.untilMs <= nowMs);
      own.forEach((worker, sighting) -> delaysMs.merge(worker, sighting.ms, Math::max));
    }
    delaysMs.keySet().removeIf(worker -> ring.placeOf(worker) < 0);
    int[] rising = delaysMs.values().stream().mapToInt(ms -> ms).sorted().toArray();
    int quartile = ring.size() / 4 - (ring.size() - rising.length);
    mostMs = quartile < 0 || rising.length == 0 ? 0 : (long) TIMES_USUAL * rising[quartile];
    any = rising.length > 0 && rising[rising.length - 1] > mostMs;
  }
}
