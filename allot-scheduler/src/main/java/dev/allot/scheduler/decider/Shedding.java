package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.meter.EvictionMeter;
import dev.allot.task.Obstacle;
import dev.allot.task.Victim;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Evicts a lane's own preemptible runs down to its due, where slowing cannot bring it there: its
 * commands wait, and so lose nothing by being slowed, or it fills a cap that another lane needs.
 */
final class Shedding {
  /** Tasks often end by themselves in this time, and the last evictions show in the reports. */
  private static final long PATIENCE_MS = 1_500;

  private static final double TOLERATED = 1.03;

  private final FairOrder order;
  private final PoolPicture pool;
  private final DeciderMail mail;
  private final Victims victims;
  private long overSinceMs = Long.MAX_VALUE;

  Shedding(FairOrder order, PoolPicture pool, DeciderMail mail, Victims victims) {
    this.order = order;
    this.pool = pool;
    this.mail = mail;
    this.victims = victims;
  }

  void tick(long nowMs) {
    Evictable lane = victims.standingOf(order.lane);
    // It starts tasks up to this, so it would evict and start them again without end.
    double due = pool.due(order.lane) * pool.stretch(order.lane);
    if (lane == null
        || lane.serving() <= TOLERATED * due
        || !(outrunsSlowing(due) || fillsWantedCap())) {
      overSinceMs = Long.MAX_VALUE;
      return;
    }
    overSinceMs = Math.min(overSinceMs, nowMs);
    if (nowMs - overSinceMs >= PATIENCE_MS) {
      overSinceMs = nowMs;
      Predicate<PeerId> helps = fillsWantedCap() ? _ -> true : this::wantedByOthers;
      shed(Math.min(lane.serving(), order.tally.served) - due, helps, nowMs);
    }
  }

  private boolean outrunsSlowing(double due) {
    return order.tally.sum(PartReport::gained) > (TOLERATED - 1) * due
        && rivals().findAny().isPresent();
  }

  private Stream<LaneReport> rivals() {
    return pool.reports().stream()
        .filter(other -> other.lane() != order.lane && pool.backlogged(other.lane()));
  }

  /** On any other peer, the lane would at once borrow the slot again. */
  private boolean wantedByOthers(PeerId worker) {
    Member peer = pool.peer(worker);
    return peer != null
        && rivals().flatMap(other -> other.bids().stream()).anyMatch(bid -> bid.shape().fits(peer));
  }

  private boolean fillsWantedCap() {
    for (Lane cap : pool.tree().capsOn(order.lane)) {
      for (LaneReport other : pool.reports()) {
        if (other.obstacle() == Obstacle.CAP
            && other.lane() != order.lane
            && pool.tree().has(other.lane())
            && pool.tree().capsOn(other.lane()).contains(cap)
            && cap.cap() - pool.claimedSlots(cap)
                < pool.due(other.lane()) - (double) other.claimed()) {
          return true;
        }
      }
    }
    return false;
  }

  private void shed(double excess, Predicate<PeerId> helps, long nowMs) {
    List<EvictionMeter.Placed> runs = new ArrayList<>();
    for (PartState part : order.tally.parts.values()) {
      if (part.report.evictions() != null) {
        runs.addAll(part.report.evictions().youngest());
      }
    }
    runs.sort(Comparator.comparingLong(run -> run.victim().ageMs()));
    double left = excess;
    for (EvictionMeter.Placed run : runs) {
      Victim victim = run.victim();
      // A lane that fell under its due would only start the task again.
      if (victim.slots() <= TOLERATED * left
          && helps.test(run.worker())
          && victims.mayGo(victim, List.of(), EvictionBudget.Need.LAST_RESORT)) {
        left -= victim.slots();
        victims.evicted(victim, nowMs);
        mail.tell(run.worker(), new WorkerMessage.Evict(List.of(victim), null));
      }
    }
  }
}
