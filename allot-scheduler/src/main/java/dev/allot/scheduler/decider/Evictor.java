package dev.allot.scheduler.decider;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.scheduler.decider.EvictionBudget.Need;
import dev.allot.task.Bid;
import dev.allot.task.Clearance;
import dev.allot.task.Victim;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /** So many times the slot-time that the tasks would go without. */
  private static final double MOST_LOST_FOR_A_WAIT = 4;

  /** A peer is busy as it stops its runs, and no price is asked while the task's shard stalls. */
  private static final long SILENCE_MS = 5_000;

  /** Dues are not exact, so a task that is over by this part of itself is still within one. */
  private static final double NEARLY = 0.05;

  private final FairOrder order;
  private final PoolPicture pool;
  private final DeciderMail mail;
  private final Loop loop;
  private final Victims victims;
  private final Shedding shedding;
  private final Map<PeerId, Cleared> cleared = new LinkedHashMap<>();

  /** The slot-time that the lane has gone without since it was last level. */
  private double missedMs;

  private long tickedAtMs;

  /** A peer whose evictions are making room for so many tasks, as last heard. */
  private record Cleared(ShapeQueue queue, long tasks, long atMs) {}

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
    cleared.values().removeIf(each -> nowMs - each.atMs > SILENCE_MS);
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
    if (cleared.isEmpty() && quotes.stream().allMatch(quote -> quote.price().clearance() == null)) {
      return gathering;
    }
    Bid bid = order.bid(queue);

    List<EvictionPlan> plans = new ArrayList<>();
    for (RoomSearch.Quote quote : quotes) {
      cleared.computeIfPresent(quote.peer().id(), (_, old) -> old.queue == queue ? null : old);
      Clearance clearance = quote.price().clearance();
      if (clearance != null && prices.mayOverrule(quote)) {
        EvictionPlan plan = new EvictionPlan(quote, clearance, bid);
        plans.add(plan);
        if (clearance.underWay() && plan.tasks() > 0) {
          note(queue, plan);
        }
      }
    }
    Set<PeerId> clearing = new LinkedHashSet<>();
    long coming = 0;
    for (Map.Entry<PeerId, Cleared> each : cleared.entrySet()) {
      if (each.getValue().queue == queue && coming < order.peersWanted(queue)) {
        coming += each.getValue().tasks;
        clearing.add(each.getKey());
      }
    }
    if (looks(queue)) {
      coming += choose(plans, prices, wanted(queue) - coming, queue);
    }
    for (EvictionPlan plan : plans) {
      if (!plan.chosen.isEmpty()) {
        mail.tell(plan.peer.id(), new WorkerMessage.Evict(plan.chosen, bid));
        note(queue, plan);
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

  /** Clears all of a gang's peers that are not clear yet, or none, as a part would gain nothing. */
  void clearAll(ShapeQueue queue, List<RoomSearch.Quote> blocked) {
    if (!looks(queue)) {
      return;
    }
    boolean pressing = pressing(queue);
    Need need =
        !pressing
            ? Need.ORDINARY
            : queue.search.blockedForMs(loop.nowMs()) < LAST_RESORT_MS
                ? Need.TAKE_BACK
                : Need.LAST_RESORT;
    Bid bid = order.bid(queue);
    List<Victim> going = new ArrayList<>();
    List<EvictionPlan.Step> steps = new ArrayList<>();
    for (RoomSearch.Quote quote : blocked) {
      Clearance clearance = quote.price().clearance();
      if (clearance == null) {
        return;
      }
      EvictionPlan plan = new EvictionPlan(quote, clearance, bid);
      if (plan.tasks() == 0) {
        EvictionPlan.Step step = plan.next(victims, need, going);
        if (step == null) {
          return;
        }
        steps.add(step);
        going.addAll(step.victims());
      }
    }
    long lostMs = Victims.distinct(going).stream().mapToLong(Victim::workMs).sum();
    if (pressing || lostMs <= missedMs) {
      missedMs = Math.max(0, missedMs - (double) lostMs);
      Victims.distinct(going).forEach(victim -> victims.evicted(victim, loop.nowMs()));
      steps.forEach(
          step -> mail.tell(step.plan().peer.id(), new WorkerMessage.Evict(step.victims(), bid)));
    }
  }

  /** They stay reserved even if no task could start now, as a shard that stalls tells of none. */
  List<PeerId> clearedFor(ShapeQueue queue) {
    return cleared.entrySet().stream()
        .filter(each -> each.getValue().queue == queue)
        .filter(_ -> order.tally.sum(PartReport::waitingTasks) > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Call it when a task is granted that peer's room. */
  void used(PeerId worker) {
    cleared.remove(worker);
  }

  private void note(ShapeQueue queue, EvictionPlan plan) {
    cleared.put(plan.peer.id(), new Cleared(queue, plan.tasks(), loop.nowMs()));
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
      if (step == null
          || (!pressing && step.workMs() > missedMs)
          || (utmost != Need.LAST_RESORT && waitingIsCheaper(queue, wanted - found, step))) {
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

  /**
   * A lane that keeps peers will soon have one free. One dear eviction would spend the budget of
   * many cheap ones, on peers that it has only just given back.
   */
  private static boolean waitingIsCheaper(ShapeQueue queue, long tasks, EvictionPlan.Step step) {
    if (queue.claimed == 0 || queue.usualMs == 0 || queue.standby.tasks(queue.fit.peers()) == 0) {
      return false;
    }
    double nextEndMs = (double) queue.usualMs * queue.width() / queue.claimed;
    return step.workMs() > MOST_LOST_FOR_A_WAIT * tasks * queue.width() * nextEndMs;
  }

  private EvictionPlan.@Nullable Step cheapest(List<EvictionPlan> plans, Prices prices, Need need) {
    EvictionPlan.Step best = null;
    for (EvictionPlan plan : plans) {
      EvictionPlan.Step step = plan.next(victims, need, List.of());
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
