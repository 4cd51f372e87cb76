package dev.allot.scheduler.decider;

import dev.allot.env.Loop;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Shares;
import dev.allot.task.ShapeDemand;
import dev.allot.task.Standing;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Steadies a lane's figures for gossip, as users read them too. */
final class LaneGauges {
  private static final double STEADIED = 0.5;

  /** A lane is under its due if it is short by this part. */
  private static final double OFF = 0.1;

  /** Any lane is short for a moment, while its tasks start. */
  private static final long HELD_UP_AFTER_MS = 400;

  private final EvictionBudget evictions = new EvictionBudget();
  private double serving;
  private long slowedSinceMs;
  private long heldUpSinceMs = Long.MAX_VALUE;
  private long movedAtMs;

  /** Call it once in each tick. */
  LaneReport report(
      FairOrder order,
      long demand,
      List<ShapeDemand> special,
      List<LaneReport.Blocked> blocked,
      LaneReport.@Nullable Starts starts,
      Loop loop) {
    LaneTally tally = order.tally;
    LaneAccount account = order.account;
    long wallMs = loop.wallMs();
    long waitingTasks = (long) tally.sum(PartReport::waitingTasks);
    double given = tally.sum(PartReport::serving);
    serving = waitingTasks > 0 ? given + STEADIED * (serving - given) : given;
    double slowed = tally.sum(PartReport::slowed);
    slowedSinceMs = Math.round(slowed) == 0 ? 0 : slowedSinceMs == 0 ? wallMs : slowedSinceMs;
    boolean heldUp = !blocked.isEmpty() && tally.served < account.due * (1 - OFF);
    heldUpSinceMs = heldUp ? Math.min(heldUpSinceMs, wallMs) : Long.MAX_VALUE;
    Set<Integer> lenders = new TreeSet<>();
    movedAtMs = movedAtMs == 0 || tally.claimed == 0 ? wallMs : movedAtMs;
    for (PartState part : tally.parts.values()) {
      movedAtMs = Math.max(movedAtMs, part.report.endedAtWallMs());
      if (part.report.lender() >= 0 && part.report.slowed() > Shares.ROUNDING) {
        lenders.add(part.report.lender());
      }
    }
    boolean evensOut =
        !account.modest
            && tally.slowable()
            && (account.behindMs() < LaneAccount.BOUND_MS * (1 - OFF)
                || (blocked.isEmpty() && tally.queues.stream().anyMatch(queue -> queue.tasks > 0)));
    boolean stalled =
        tally.held >= account.due * (1 - OFF)
            && tally.queues.stream().anyMatch(queue -> queue.tasks > 0)
            && wallMs - movedAtMs >= LaneReadings.STALLED_AFTER_MS;
    return new LaneReport(
        order.lane,
        demand,
        tally.claimed,
        special,
        order.bids(),
        (float) Math.clamp(account.givenFill(), -1e6, 1e6),
        (float) account.behindMs(),
        evensOut,
        (evensOut || (!account.modest && tally.served > tally.heldFast + Standing.FLOOR))
            && account.overserved(),
        (float) serving,
        (float) account.surplus(),
        (float) slowed,
        slowedSinceMs,
        List.copyOf(lenders),
        (long) tally.sum(PartReport::suspended),
        waitingTasks,
        stalled ? wallMs - movedAtMs : 0,
        starts,
        (float) order.debt.owedMs(),
        tally.queues.stream().anyMatch(queue -> queue.tasks > 0 && order.barred(queue, _ -> true)),
        heldUpSinceMs <= wallMs - HELD_UP_AFTER_MS ? blocked : List.of(),
        evictions.report(tally, account.due, loop.nowMs()));
  }
}
