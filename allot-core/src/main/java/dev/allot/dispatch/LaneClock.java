package dev.allot.dispatch;

import static java.util.Objects.requireNonNullElse;

import dev.allot.fair.Lag;
import dev.allot.fair.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One lane's virtual time at this owner: its rate, and its lag over all of its holders. */
final class LaneClock {
  /** Slower than gossip may be late, or the correction would swing. */
  private static final double DRIFT_FADES_MS = 5_000;

  private final int lane;
  private final Lag lag;
  private final Map<Integer, Double> serviceByShard = new HashMap<>();
  private PoolLoad load;
  private double rate = Double.NaN;

  LaneClock(int lane, PoolLoad load) {
    this.lane = lane;
    this.load = load;
    lag = new Lag(load.lagMs(lane, 0));
  }

  void advance(PoolLoad next, Board board, long nowMs, long elapsedMs) {
    load = next;
    rate = Double.NaN;
    double serviceMs = newService(board, nowMs);
    if (demand() == 0 && Math.abs(lag.ms()) < 1) {
      return;
    }
    double dueMs = rate() * elapsedMs * (1 - load.driftMs(lane) / DRIFT_FADES_MS);
    lag.approach(load.lagMs(lane, lag.ms()), elapsedMs);
    lag.advance(elapsedMs, dueMs, serviceMs, rate(), demand() > rate());
  }

  /** The slots that the lane is due, or would be if it asked for them. */
  double rate() {
    if (Double.isNaN(rate)) {
      rate = load.entitlement(lane);
    }
    return rate;
  }

  /** The slots that the lane's float and lag pay for. */
  double target() {
    return Standing.target(rate(), lag.ms() - rate() * load.driftMs(lane));
  }

  long demand() {
    return load.running(lane) + load.waiting(lane);
  }

  double share() {
    return load.share(lane);
  }

  long lagMs() {
    return Math.round(lag.ms());
  }

  boolean starved() {
    return lag.ms() > 0 && lag.starved(rate());
  }

  /** Each holder's counter is carried forward to now; its next report corrects the guess. */
  private double newService(Board board, long nowMs) {
    double added = 0;
    for (int shard : load.tree().get(lane).shards()) {
      Board.Posted posted = board.shard(shard);
      ShardLoad.LaneLoad holder = posted == null ? null : find(posted.load.lanes());
      if (posted != null && holder != null) {
        double serviceMs =
            (double) (holder.serviceMs() + holder.running() * (nowMs - posted.heardAtMs));
        added += serviceMs - requireNonNullElse(serviceByShard.put(shard, serviceMs), serviceMs);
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
