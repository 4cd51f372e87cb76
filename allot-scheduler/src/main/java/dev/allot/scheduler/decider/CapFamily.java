package dev.allot.scheduler.decider;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.lane.Lane;
import dev.allot.task.Bid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The lanes under one highest cap, whose deciders share a peer; or one lane that has no cap. */
final class CapFamily {
  /** Only so many lanes decide again at each change. The others do so once in each tick. */
  private static final int MOST_CONTENDERS = 8;

  final List<Decider> members = new ArrayList<>(1);

  /** The slots of each lane's claims, as it last counted them, and their sums under each cap. */
  private final Map<Integer, Long> claimedByLane = new HashMap<>();

  private final Map<Integer, Long> claimedInCap = new HashMap<>();
  private final Multiset<Integer> briefByLane = HashMultiset.create();
  private List<Decider> contenders = members;

  private final PoolPicture pool;

  CapFamily(PoolPicture pool) {
    this.pool = pool;
  }

  void add(Decider member) {
    members.add(member);
    counted(member.order);
  }

  void counted(FairOrder order) {
    briefByLane.setCount(order.lane, (int) order.tally.briefSlots(_ -> true));
    long more = order.claimedSlots() - claimedByLane.getOrDefault(order.lane, 0L);
    if (more != 0 && pool.settings(order.lane).capped()) {
      claimedByLane.put(order.lane, order.claimedSlots());
      pool.tree().capsOn(order.lane).forEach(cap -> claimedInCap.merge(cap.id(), more, Long::sum));
    }
  }

  /** Finds the lanes whose turns come first. */
  List<Decider> findContenders() {
    contenders =
        members.size() <= MOST_CONTENDERS
            ? members
            : members.stream()
                .collect(
                    Comparators.least(
                        MOST_CONTENDERS,
                        Comparator.comparingDouble(each -> each.order.turnInCapsMs)));
    return contenders;
  }

  /** The slots that the lane's caps leave. */
  long room(int lane) {
    long room = Long.MAX_VALUE;
    for (Lane capped : pool.tree().capsOn(lane)) {
      room = Math.min(room, left(capped));
    }
    return room;
  }

  /** Those of the claimed slots that brief tasks will soon give back. */
  long briefSlots() {
    return briefByLane.size();
  }

  /** The greatest lag of the lanes whose waiting tasks are all narrow. */
  double mostBehindMs() {
    double mostMs = 0;
    for (Decider each : contenders) {
      List<ShapeQueue> waiting = each.order.tally.front;
      if (!waiting.isEmpty() && waiting.stream().noneMatch(ShapeQueue::wide)) {
        mostMs = Math.max(mostMs, each.order.account.behindMs());
      }
    }
    return mostMs;
  }

  /** Whether another lane has tasks waiting and none running, and is over a minute behind. */
  boolean shutsOutAnyBut(FairOrder asker) {
    return contenders.stream()
        .map(each -> each.order)
        .anyMatch(
            other ->
                other != asker
                    && other.tally.claimed == 0
                    && !other.tally.front.isEmpty()
                    && other.account.behindMs() > Bid.PATIENT_MS);
  }

  /** Whether a cap below the highest would stop such a task, whatever that one leaves. */
  boolean stoppedBelow(int lane, int width) {
    return pool.tree().capsOn(lane).stream()
        .anyMatch(cap -> cap.id() != pool.deciders().familyOf(lane) && left(cap) < width);
  }

  private long left(Lane capped) {
    return capped.cap() - claimedInCap.getOrDefault(capped.id(), 0L);
  }

  /** The same, less what earlier deadlines under them are owed. */
  long room(FairOrder order, ShapeQueue queue, float deadlineMs) {
    long room = Long.MAX_VALUE;
    for (Lane capped : pool.tree().capsOn(order.lane)) {
      long left = left(capped) - order.keptInCaps(deadlineMs, order, queue);
      for (Decider each : contenders) {
        if (left > 0 && each.order != order && under(each.order, capped)) {
          left -= each.order.keptInCaps(deadlineMs, order, queue);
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
    order.lastOverInCap = own;
    if (own <= 0) {
      return 0;
    }
    contenders.forEach(each -> each.order.lastOverInCap = each.order.overInCap());
    for (Decider each : members) {
      over += Math.max(0, each.order.lastOverInCap);
      unusable += Math.max(0, -each.order.lastOverInCap);
    }
    return own * Math.min(1, unusable / Math.max(over, own));
  }

  private boolean under(FairOrder order, Lane capped) {
    return Lane.within(pool.tree().get(order.lane).path(), capped.path());
  }
}
