package dev.allot.scheduler.decider;

import dev.allot.lane.Lane;
import java.util.ArrayList;
import java.util.List;

/** The lanes under one highest cap, whose deciders share a peer; or one lane that has no cap. */
final class CapFamily {
  final List<Decider> members = new ArrayList<>(1);

  private final PoolPicture pool;

  CapFamily(PoolPicture pool) {
    this.pool = pool;
  }

  /** The slots that the lane's caps leave. */
  long room(int lane) {
    long room = Long.MAX_VALUE;
    for (Lane capped : pool.tree().capsOn(lane)) {
      long left = capped.cap();
      for (Decider each : members) {
        left -= under(each.order, capped) ? each.order.claimedSlots() : 0;
      }
      room = Math.min(room, left);
    }
    return room;
  }

  /** The same, less what earlier deadlines under them are owed. */
  long room(FairOrder order, ShapeQueue queue, float deadlineMs) {
    long room = Long.MAX_VALUE;
    for (Lane capped : pool.tree().capsOn(order.lane)) {
      long left = capped.cap();
      for (Decider each : members) {
        if (under(each.order, capped)) {
          left -=
              each.order.claimedSlots()
                  + each.order.keptInCaps(deadlineMs, each.order == order ? queue : null);
        }
      }
      room = Math.min(room, left);
    }
    return room;
  }

  /**
   * The dues of lanes that it keeps from starting by filling a cap. To slow its tasks would give
   * those to lanes outside the cap, and keep the cap full for longer.
   */
  double inherited(FairOrder order) {
    double own = order.overInCap();
    double over = 0;
    double unusable = 0;
    for (Decider each : members) {
      over += Math.max(0, each.order.overInCap());
      unusable += Math.max(0, -each.order.overInCap());
    }
    return own <= 0 ? 0 : own * Math.min(1, unusable / Math.max(over, own));
  }

  private boolean under(FairOrder order, Lane capped) {
    return Lane.within(pool.tree().get(order.lane).path(), capped.path());
  }
}
