package dev.allot.scheduler.decider;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.scheduler.decider.EvictionBudget.Need;
import dev.allot.task.Bid;
import dev.allot.task.Clearance;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evicts other lanes' preemptible runs, for tasks that its lane is owed and that no slowing makes
 * room for. It clears the peers on which the least work is lost.
 */
final class Evictor {
  /** Room often comes free by itself in this time, and the dues take as long to follow demand. */
  private static final long PATIENCE_MS = 750;

  /** A lane that has most of its due evicts only once it is this far behind. */
  private static final double BEHIND_MS = 5_000;

  private static final long LAST_RESORT_MS = 60_000;

  /** Dues are not exact, so a task that is over by this part of itself is still within one. */
  private static final double NEARLY = 0.05;

  private final FairOrder order;
  private final PoolPicture pool;
  private final DeciderMail mail;
  private final Loop loop;
  private final Victims victims;
  private final Shedding shedding;

  /** The slot-time that the lane has gone without since it was last level. */
  private double missedMs;

  private long tickedAtMs;

  Evictor(FairOrder order, PoolPicture pool, DeciderMail mail, Loop loop) {
    this.order = order;
    this.pool = pool;
    this.mail = mail;
    this.loop = loop;
    victims = new Victims(pool);
    shedding = new Shedding(order, pool, mail, victims);
    tickedAtMs = loop.nowMs();
  }

  void tick() {
    long nowMs = loop.nowMs();
    double moreMs = (order.account.due - order.tally.served) * (double) (nowMs - tickedAtMs);
    missedMs = order.account.behindMs() > 0 ? Math.max(0, missedMs + moreMs) : 0;
    tickedAtMs = nowMs;
    victims.tick(nowMs);
    shedding.tick(nowMs);
  }

  /** Whether it would evict for such a task, and so should compare many peers. */
  boolean looks(ShapeQueue queue) {
    return pool.anyEvictable()
        && queue.search.blockedForMs(loop.nowMs()) >= PATIENCE_MS
        && lackedSlots() > 0
        && (pressing(queue) || order.account.behindMs() >= BEHIND_MS);
  }

  /**
   * Evicts what it may on the peers that named these prices, and answers the peers to reserve.
   *
   * @param gathering those on which it would otherwise wait for tasks to end, the best first
   */
  List<PeerId> makeRoom(
      ShapeQueue queue, Prices prices, List<RoomSearch.Quote> quotes, List<PeerId> gathering) {
    if (quotes.stream().allMatch(quote -> quote.price().clearance() == null)) {
      return gathering;
    }
    Bid bid = order.bid(queue);
    Set<PeerId> clearing = new LinkedHashSet<>();
    List<EvictionPlan> plans = new ArrayList<>();
    long coming = 0;
    for (RoomSearch.Quote quote : quotes) {
      Clearance clearance = quote.price().clearance();
      if (clearance != null && prices.mayOverrule(quote)) {
        EvictionPlan plan = new EvictionPlan(quote, clearance, bid);
        plans.add(plan);
        if (clearance.underWay() && plan.tasks() > 0 && coming < order.peersWanted(queue)) {
          coming += plan.tasks();
          clearing.add(plan.peer.id());
        }
      }
    }
    if (looks(queue)) {
      coming += choose(plans, prices, wanted(queue) - coming, queue);
    }
    for (EvictionPlan plan : plans) {
      if (!plan.chosen.isEmpty()) {
        mail.tell(plan.peer.id(), new WorkerMessage.Evict(plan.chosen, bid));
        clearing.add(plan.peer.id());
      }
    }
    List<PeerId> others =
        gathering.stream()
            .filter(peer -> !clearing.contains(peer))
            .limit(Math.max(0, order.peersWanted(queue) - coming))
            .toList();
    clearing.addAll(others);
    return List.copyOf(clearing);
  }

  /** Answers for how many tasks it has found room. */
  private long choose(List<EvictionPlan> plans, Prices prices, long wanted, ShapeQueue queue) {
    boolean pressing = pressing(queue);
    Need utmost =
        queue.search.blockedForMs(loop.nowMs()) < LAST_RESORT_MS
            ? Need.TAKE_BACK
            : Need.LAST_RESORT;
    long found = 0;
    while (found < wanted) {
      EvictionPlan.Step step = cheapest(plans, prices, pressing ? Need.PRESSING : Need.ORDINARY);
      step = step == null && pressing ? cheapest(plans, prices, utmost) : step;
      // A lane that has most of its due destroys no more work than it has gone without.
      if (step == null || (!pressing && step.workMs() > missedMs)) {
        break;
      }
      long before = step.plan().tasks();
      step.plan().take(step);
      found += step.plan().tasks() - before;
      missedMs = Math.max(0, missedMs - (double) step.workMs());
      step.victims().forEach(victim -> victims.evicted(victim, loop.nowMs()));
    }
    return found;
  }

  private EvictionPlan.@Nullable Step cheapest(List<EvictionPlan> plans, Prices prices, Need need) {
    EvictionPlan.Step best = null;
    for (EvictionPlan plan : plans) {
      EvictionPlan.Step step = plan.next(victims, need);
      if (step != null
          && (best == null || step.workMs() < best.workMs())
          && Double.isFinite(prices.worth(plan.quoteAfter(step)))) {
        best = step;
      }
    }
    return best;
  }

  private long wanted(ShapeQueue queue) {
    return Math.min(order.peersWanted(queue), Math.max(1, withinDue(queue)));
  }

  /** Whether the task is within the due of a lane that asks for little, or has under half of it. */
  private boolean pressing(ShapeQueue queue) {
    return withinDue(queue) > 0
        && (order.demand() <= order.account.sure || order.tally.served < lackedSlots());
  }

  private long withinDue(ShapeQueue queue) {
    return (long) (lackedSlots() / queue.width() + NEARLY);
  }

  /** The lane's own count of its due takes no account of scarce devices. */
  private double lackedSlots() {
    return Math.min(order.account.due, pool.due(order.lane)) - order.tally.served;
  }
}
