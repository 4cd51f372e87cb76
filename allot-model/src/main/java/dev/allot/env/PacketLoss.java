package dev.allot.env;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells from TCP's counts whether this machine loses packets. A stall loses none, a cut loses them
 * only once, and another machine's loss shows on only one link.
 */
public final class PacketLoss {
  private static final long WINDOW_MS = 20_000;
  private static final long VERDICT_LIFE_MS = 30_000;
  private static final int LOSSY_ONE_IN = 20;

  /** A machine that loses a tenth is still of use for work that it asks for. */
  private static final int HEAVY_ONE_IN = 6;

  private static final int LOST_BY_CHANCE = 6;
  private static final long SPARSE_GAP_MS = 100;
  private static final long LASTING_MS = 1_500;
  private static final int PACKETS_TO_JUDGE = 3;

  private final Map<Object, Count> links = new HashMap<>();
  private long windowEndsAtMs = Long.MIN_VALUE;
  private long heavyUntilMs = Long.MIN_VALUE;

  /** How many packets have been lost lately. */
  public enum Degree {
    NONE,
    SOME,
    /** Most links keep losing many. */
    HEAVY
  }

  private static final class Count {
    long sent;
    long lost;
    long firstLossAtMs;
    long lastLossAtMs;

    boolean manyLost() {
      return lost > 0 && lost * LOSSY_ONE_IN >= sent;
    }
  }

  /** Counts the packets of a link whose far end answers. */
  public void count(Object link, long sent, long lost, long nowMs) {
    if (nowMs >= windowEndsAtMs) {
      if (lost == 0) {
        return;
      }
      links.clear();
      windowEndsAtMs = nowMs + WINDOW_MS;
    }
    Count count = links.computeIfAbsent(link, _ -> new Count());
    if (lost > 0) {
      count.firstLossAtMs = count.lost == 0 ? nowMs : count.firstLossAtMs;
      count.lastLossAtMs = nowMs;
    }
    count.sent += sent;
    count.lost += lost;
  }

  public Degree degree(long nowMs) {
    if (nowMs < windowEndsAtMs && mostLinksLose(nowMs)) {
      heavyUntilMs = nowMs + VERDICT_LIFE_MS;
      windowEndsAtMs = nowMs;
    }
    if (nowMs < heavyUntilMs) {
      return Degree.HEAVY;
    }
    return nowMs < windowEndsAtMs ? Degree.SOME : Degree.NONE;
  }

  private boolean mostLinksLose(long nowMs) {
    long lossy = links.values().stream().filter(Count::manyLost).count();
    long lasting =
        links.values().stream()
            .filter(link -> link.manyLost() && link.lastLossAtMs - link.firstLossAtMs >= LASTING_MS)
            .count();
    long sound =
        links.values().stream()
            .filter(link -> !link.manyLost() && link.sent >= PACKETS_TO_JUDGE)
            .count();
    return lasting > 1 && lossy > sound && !mayBeMild(nowMs);
  }

  /** An idle worker sends too few packets to tell a tenth from a quarter in time. */
  private boolean mayBeMild(long nowMs) {
    long sent = links.values().stream().mapToLong(link -> link.sent).sum();
    long lost = links.values().stream().mapToLong(link -> link.lost).sum();
    boolean sparse = sent * SPARSE_GAP_MS < nowMs - (windowEndsAtMs - WINDOW_MS);
    return !sparse && lost < sent / HEAVY_ONE_IN + LOST_BY_CHANCE;
  }
}
