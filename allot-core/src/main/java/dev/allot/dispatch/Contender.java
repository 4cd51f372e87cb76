package dev.allot.dispatch;

import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Holder;
import dev.allot.shard.Shard;
import dev.allot.shard.TaskQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A holder's place in the fair order. A lane's target is split among its holders in proportion to
 * their tasks, which evens out their waits, and needs no news of what the others have just started.
 */
final class Contender {
  /**
   * A holder stays in reports for this long after its last task, so that its final service is
   * heard.
   */
  private static final long REPORTED_AFTER_MS = 3_000;

  // Spare slots are for steady trickles. The start and the tail of a burst would use them all up.
  private static final long MAX_PROMPT_SLOTS = 16;
  private static final long PROMPT_AFTER_MS = 3_000;

  /** News of the other holders may be old, so it moves a target by no more slots than this. */
  private static final double MAX_ROUNDING = 1.5;

  private static final double MAX_SKEW = 1.6;
  private static final double DEMAND_KEPT_PER_TICK = 0.93;

  final Shard shard;
  final Holder holder;
  final LaneClock clock;
  private final Rush rush;

  /** The capped lanes above and including this one. */
  List<Lane> caps = List.of();

  boolean paused;

  /** Whether it leaves free slots unused, so that the peers have time for a lane that is behind. */
  boolean braked;

  Standing standing = new Standing(Urgency.BORROW, 0);

  /** The slots that it could start now: none if it is paused or held back. */
  long waitingSlots;

  /** Its part of the lane's share. */
  double rate;

  private double target;

  private long othersDemand;
  private long reportedDemand;
  private long reportedServiceMs;
  private long tickedServiceMs;
  private long busyAtMs;
  private long overShareAtMs;

  Contender(Shard shard, Holder holder, LaneClock clock, Rush rush, LaneTree tree, long nowMs) {
    this.shard = shard;
    this.holder = holder;
    this.clock = clock;
    this.rush = rush;
    othersDemand = clock.demand();
    tickedServiceMs = holder.serviceMs();
    busyAtMs = nowMs;
    overShareAtMs = nowMs - PROMPT_AFTER_MS;
    follow(tree);
  }

  void follow(LaneTree tree) {
    List<Lane> lineage = tree.lineage(holder.lane());
    caps = lineage.stream().filter(lane -> lane.cap() != Lane.NO_CAP).toList();
    paused = lineage.stream().anyMatch(Lane::paused);
  }

  /** Call it once the lane's clock has advanced. */
  void tick(long nowMs, long elapsedMs) {
    long newServiceMs = holder.serviceMs() - tickedServiceMs;
    tickedServiceMs += newServiceMs;
    holder.advanceTransit(elapsedMs, newServiceMs);
    othersDemand = clock.demandBesides(shard.id());
    if (!clock.poolFull()) {
      // Short tasks can come and go between reports, which then show no demand.
      holder.accrueDue((double) newServiceMs);
    } else if (reportedDemand > 0) {
      holder.accrueDue(
          clock.serviceShare() * elapsedMs * reportedDemand / (reportedDemand + othersDemand));
    }
    refresh(nowMs);
  }

  /** Brings the lane's balance in line with its target, and finds where its next task stands. */
  void refresh(long nowMs) {
    waitingSlots = paused ? 0 : holder.waitingSlots();
    if (waitingSlots == 0) {
      holder.purse().holdDeposits(0);
      return;
    }
    long running = holder.servingSlots();
    long laneDemand = running + waitingSlots + othersDemand;
    boolean underShare = laneDemand <= clock.rate();
    double part = partOf(running + waitingSlots, underShare);
    boolean congested = holder.transit().congested();
    double laneTarget = clock.target(congested);
    target = underShare ? laneTarget * part : roundedWithOthers(laneTarget, part);
    rate = clock.rate() * part;
    overShareAtMs = underShare ? overShareAtMs : nowMs;
    boolean prompt = waitingSlots <= MAX_PROMPT_SLOTS && nowMs - overShareAtMs >= PROMPT_AFTER_MS;
    holder.purse().holdDeposits(Math.clamp((long) Math.ceil(target) - running, 0, waitingSlots));
    standing = Standing.of(running, target, rate, holder.purse().deposits() > 0, prompt);
    braked = running + 1 > clock.claimLimit() * part;
    if (braked || running * clock.holderCount() > rush.limit(holder.lane())) {
      waitingSlots = 0;
    }
  }

  /**
   * If each holder rounded its own part, a small lane would now and then start a long task too
   * many, and no preemption could undo that. So the last slot or two follow the lane's count.
   */
  private double roundedWithOthers(double laneTarget, double part) {
    long running = holder.servingSlots();
    double shortfall =
        clock.shortfallLeftFor(shard.id(), running, running + waitingSlots, laneTarget);
    double own = laneTarget * part;
    return Math.clamp(running + shortfall, own - MAX_ROUNDING, own + MAX_ROUNDING);
  }

  /**
   * Keys spread a lane's tasks evenly, so a part far from even mostly means that the lane has just
   * woken or drained, and the news of its other holders is old.
   */
  private double partOf(long demand, boolean underShare) {
    double part = (double) demand / (demand + othersDemand);
    double even = 1.0 / clock.holderCount();
    return underShare ? part : Math.clamp(part, even / MAX_SKEW, even * MAX_SKEW);
  }

  /** How many of its waiting slots have its present urgency. */
  long wanted() {
    return switch (standing.urgency()) {
      case OWED -> Math.clamp((long) target - holder.servingSlots(), 1, waitingSlots);
      case ELIGIBLE -> 1;
      case BORROW -> Math.clamp((long) (Standing.MARGIN * rate), 1, waitingSlots);
      case PROMPT, SPARE -> waitingSlots;
    };
  }

  /** The slots that it runs, or will when its turn comes. A task that no peer fits needs none. */
  long neededSlots(int widestPeerSlots) {
    long more =
        waitingSlots == 0
            ? 0
            : Math.clamp((long) Math.ceil(target) - holder.servingSlots(), 1, waitingSlots);
    for (TaskQueue queue : holder.queues()) {
      int slots = queue.key().shape().slots();
      if (queue.startable() && slots <= widestPeerSlots) {
        more = Math.max(more, slots);
      }
    }
    return holder.runningSlots() + more;
  }

  private boolean waitsForParticularPeers() {
    return holder.queues().stream()
        .anyMatch(queue -> queue.startable() && !queue.key().shape().plain());
  }

  ShardLoad.@Nullable LaneLoad report(long nowMs) {
    long waiting = holder.waitingSlots();
    if (holder.transit().congested()) {
      // Tasks that are queued on their way here are demand too, so a gap in them is bridged.
      waiting =
          Math.max(waiting, (long) (reportedDemand * DEMAND_KEPT_PER_TICK) - holder.servingSlots());
    }
    reportedDemand = holder.servingSlots() + waiting;
    if (reportedDemand > 0 || holder.serviceMs() != reportedServiceMs) {
      busyAtMs = nowMs;
    }
    if (nowMs - busyAtMs > REPORTED_AFTER_MS) {
      return null;
    }
    reportedServiceMs = holder.serviceMs();
    return new ShardLoad.LaneLoad(
        holder.lane(),
        holder.servingSlots(),
        waiting,
        reportedServiceMs,
        clock.lagMs(),
        clock.starved() && waitsForParticularPeers(),
        holder.waitingTasks(),
        holder.transit().meanRunMs(),
        holder.transit().congested() && caps.isEmpty() && !paused && !waitsForParticularPeers());
  }
}
