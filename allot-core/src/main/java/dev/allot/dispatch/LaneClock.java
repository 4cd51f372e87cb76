package dev.allot.dispatch;

import dev.allot.fair.Lag;
import dev.allot.fair.Standing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's virtual time at this owner: its rate, and its lag over all of its holders. */
final class LaneClock {
  /**
   * Much slower than lanes wake and sleep. The drift swings with them, as do their siblings' rates,
   * and a quick correction would favour those siblings.
   */
  private static final double DRIFT_FADES_MS = 25_000;

  /** Taking slots that nobody wanted costs a lane nothing, unless it keeps them for this long. */
  private static final long GRACE_MS = 60_000;

  /** Congested tasks are short, and their turnover uneven, so a lag is settled this much sooner. */
  private static final double CONGESTED_GAIN = 2.5;

  /** For this long after the pool fills, a lane may hold more, and be due less, than is known. */
  private static final long NEWS_SETTLES_MS = 5_000;

  private final int lane;
  private final Lag lag;
  private final List<Integer> shards;
  private final ShardLoad.@Nullable LaneLoad[] holders;
  private final double[] serviceSeenMs;
  private PoolLoad load;
  private double rate = Double.NaN;
  private double claimLimit = Double.POSITIVE_INFINITY;

  /** For how much longer the lane may run over its rate, with no debt, on slots that were idle. */
  private long graceMs;

  LaneClock(int lane, PoolLoad load) {
    this.lane = lane;
    this.load = load;
    lag = new Lag(load.lagMs(lane, 0));
    graceMs = load.full() && lag.ms() != 0 ? 0 : GRACE_MS;
    shards = load.tree().get(lane).shards();
    holders = new ShardLoad.LaneLoad[shards.size()];
    serviceSeenMs = new double[shards.size()];
    Arrays.fill(serviceSeenMs, Double.NaN);
  }

  void advance(PoolLoad next, Board board, long nowMs, long elapsedMs) {
    load = next;
    rate = Double.NaN;
    claimLimit = load.claimLimit(lane);
    double serviceMs = newService(board, nowMs);
    if (demand() == 0 && Math.abs(lag.ms()) < 1) {
      graceMs = load.full() ? Math.max(0, graceMs - elapsedMs) : GRACE_MS;
      return;
    }
    double servedRate = rate() * load.congestion().servedPart();
    double driftMs = load.driftMs(lane) / load.congestion().usualPart();
    double dueMs = servedRate * elapsedMs * (1 - driftMs / DRIFT_FADES_MS);
    lag.approach(load.lagMs(lane, lag.ms()), elapsedMs);
    boolean backlogged = demand() > servedRate;
    lag.advance(elapsedMs, dueMs, serviceMs, usualRate(), backlogged);
    if (!backlogged && load.full()) {
      lag.creditWaiting(elapsedMs, load.waiting(lane), usualRate());
    }
    spendGrace(elapsedMs);
  }

  private void spendGrace(long elapsedMs) {
    if (!load.full()) {
      graceMs = GRACE_MS;
    } else {
      // Within the margin a lane may keep borrowed slots, and only debt would stop it.
      boolean stillOver = load.running(lane) > rate() * (1 + Standing.MARGIN) + 1;
      boolean newsMayBeOld = graceMs > GRACE_MS - NEWS_SETTLES_MS;
      graceMs = stillOver || newsMayBeOld ? graceMs - elapsedMs : 0;
    }
    if (graceMs > 0) {
      lag.forgiveDebt();
    }
  }

  /** The slots that the lane is due, or would be if it asked for them. */
  double rate() {
    if (Double.isNaN(rate)) {
      rate = load.entitlement(lane);
    }
    return rate;
  }

  /** Of those, as many as the peers have lately got to run. */
  private double usualRate() {
    return rate() * load.congestion().usualPart();
  }

  /** The slots that the lane's float and lag pay for. */
  double target(boolean congested) {
    double lagMs = (lag.ms() - rate() * load.driftMs(lane)) / load.congestion().usualPart();
    return Standing.target(rate(), congested ? CONGESTED_GAIN * lagMs : lagMs);
  }

  /**
   * The slots that the whole lane still lacks, once each holder that is further below its part than
   * this one has had one.
   */
  double shortfallLeftFor(int shard, long running, long demand, double target) {
    long laneRunning = running;
    long laneDemand = demand;
    for (int i = 0; i < holders.length; i++) {
      ShardLoad.LaneLoad other = holders[i];
      if (other != null && shards.get(i) != shard) {
        laneRunning += other.running();
        laneDemand += other.running() + other.waiting();
      }
    }
    double perTask = target / laneDemand;
    double ownShortfall = perTask * demand - running;
    int ahead = 0;
    for (int i = 0; i < holders.length; i++) {
      ShardLoad.LaneLoad other = holders[i];
      if (other != null && shards.get(i) != shard && other.waiting() > 0) {
        double shortfall = perTask * (other.running() + other.waiting()) - other.running();
        if (shortfall > ownShortfall || (shortfall == ownShortfall && shards.get(i) < shard)) {
          ahead++;
        }
      }
    }
    return target - laneRunning - ahead;
  }

  long demandBesides(int shard) {
    int index = shards.indexOf(shard);
    ShardLoad.LaneLoad own = index < 0 ? null : holders[index];
    return Math.max(0, demand() - (own == null ? 0 : own.running() + own.waiting()));
  }

  int holderCount() {
    return holders.length;
  }

  long demand() {
    return load.running(lane) + load.waiting(lane);
  }

  /** The lane's share, in slots that really run. */
  double serviceShare() {
    return load.share(lane) * load.congestion().servedPart();
  }

  boolean poolFull() {
    return load.full();
  }

  /** The most slots that the lane should claim while the peers are the limit. */
  double claimLimit() {
    return claimLimit;
  }

  long lagMs() {
    return Math.round(lag.ms());
  }

  boolean starved() {
    return lag.ms() > 0 && lag.starved(usualRate());
  }

  /** Each holder's counter is carried forward to now; its next report corrects the guess. */
  private double newService(Board board, long nowMs) {
    double added = 0;
    for (int i = 0; i < holders.length; i++) {
      Board.Posted posted = board.asHeard(shards.get(i));
      ShardLoad.LaneLoad holder = posted == null ? null : find(posted.load.lanes());
      holders[i] = holder;
      if (posted != null && holder != null) {
        double serviceMs =
            holder.serviceMs()
                + holder.running() * load.congestion().efficiency() * (nowMs - posted.heardAtMs);
        added += Double.isNaN(serviceSeenMs[i]) ? 0 : serviceMs - serviceSeenMs[i];
        serviceSeenMs[i] = serviceMs;
      }
    }
    return added;
  }

  private ShardLoad.@Nullable LaneLoad find(List<ShardLoad.LaneLoad> loads) {
    for (ShardLoad.LaneLoad each : loads) {
      if (each.lane() == lane) {
        return each;
      }
    }
    return null;
  }
}
