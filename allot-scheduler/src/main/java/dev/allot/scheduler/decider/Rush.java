package dev.allot.scheduler.decider;

/**
 * A backlog that came too lately for the other lanes to have heard of it. Lanes that rush together
 * each think themselves alone. A small one could so start more tasks than its share will finish in
 * an hour, and slowing takes none of them back.
 */
public final class Rush {
  /** A lane that asks for under so many times its sure share can take little too much. */
  private static final double MANY_SHARES = 2;

  /** Other owners may see their lanes wake a tick later, and their deciders a tick after that. */
  private static final long UNHEARD_MS = 2 * PoolPicture.NEWS_MS;

  /** A backlog that runs dry for less than this, between its client's batches, is no news. */
  private static final long CALM_MS = 5_000;

  private final int lane;
  private final PoolPicture pool;
  private long unheardUntilMs = Long.MIN_VALUE;
  private long calmFromMs = Long.MIN_VALUE;

  /** The latest two lanes that one peer has seen rush, on its shards or as their decider. */
  static final class Seen {
    private int latest = -1;
    private long latestUntilMs = Long.MIN_VALUE;
    private long otherUntilMs = Long.MIN_VALUE;

    private void add(int lane, long untilMs) {
      otherUntilMs = lane == latest ? otherUntilMs : latestUntilMs;
      latest = lane;
      latestUntilMs = untilMs;
    }

    private long untilMsBeside(int lane) {
      return lane == latest ? otherUntilMs : latestUntilMs;
    }
  }

  public Rush(int lane, PoolPicture pool) {
    this.lane = lane;
    this.pool = pool;
  }

  /** Takes the slots that the whole lane asks for, beyond those of its first task. */
  public void asks(long slots, long nowMs) {
    double many = MANY_SHARES * Math.max(1, pool.sureShares().of(lane));
    if (slots <= many) {
      return;
    }
    if (nowMs >= calmFromMs && pool.of(lane).demand() <= many) {
      unheardUntilMs = nowMs + UNHEARD_MS;
      pool.rushes.add(lane, unheardUntilMs);
    }
    calmFromMs = nowMs + CALM_MS;
  }

  /** Whether the lane must keep to its sure share for now. A lone burst need not. */
  public boolean shared(long nowMs) {
    return nowMs < unheardUntilMs && nowMs < pool.rushes.untilMsBeside(lane);
  }
}
