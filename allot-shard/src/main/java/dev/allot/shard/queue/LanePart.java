package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.scheduler.Backlog.Refusal;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.Shape;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One lane on one shard: its queues, its allowance, and the meter of its running tasks. */
public final class LanePart {
  /** A peer that failed what others ran is shown to operators for this long. */
  private static final long SHOW_FAILING_MS = 600_000;

  private static final int MAX_FAILING_SHOWN = 4;

  private final int lane;
  private final Purse purse;
  private final Meter meter;
  private final LaneQueues queues = new LaneQueues();
  private final Map<PeerId, Failing> failing = new LinkedHashMap<>();
  private Assignment.Team team;
  private @Nullable String fence;
  private long owedMs;
  public final StartWaits waits = new StartWaits();

  /** Workers that gave claims back, until the scheduler has heard. */
  public final List<Refusal> refusals = new ArrayList<>();

  public double dueMs;

  /** Of the lane whose rows it stands for, which may not be the one that has its id now. */
  public long serial;

  /** A peer that fails a job's tasks, which run well elsewhere. */
  public record Failing(PeerId worker, String job, long atMs) {}

  public LanePart(int lane, LaneTree lanes, Purse purse, Meter meter) {
    this.lane = lane;
    this.purse = purse;
    this.meter = meter;
    serial = lanes.get(lane).serial();
    team = teamIn(lanes);
    purse.follow(lanes.lineage(lane));
  }

  public int lane() {
    return lane;
  }

  public Purse purse() {
    return purse;
  }

  public Meter meter() {
    return meter;
  }

  public LaneQueues waiting() {
    return queues;
  }

  public long waitingTasks() {
    return queues.waitingTasks();
  }

  /** Slot-time charged, plus what open and parked runs have used. */
  public long serviceMs() {
    return purse.spentMs() + meter.usedMs() + meter.silentMs() + owedMs;
  }

  public List<Failing> failing(long nowMs) {
    failing.values().removeIf(each -> nowMs - each.atMs() > SHOW_FAILING_MS);
    return List.copyOf(failing.values());
  }

  public Assignment.Team team() {
    return team;
  }

  /** What the queue's tasks need of a peer, under the lane file that is in force. */
  public Shape shapeOf(TaskQueue queue) {
    return inThisLane(queue.key().shape());
  }

  public Shape inThisLane(Shape asked) {
    return asked.inLaneOf(team.account()).within(fence);
  }

  public void fenceBy(LaneTree lanes, List<PoolConfig.TeamToken> joinTokens) {
    fence = PoolConfig.fenceOf(lanes.get(lane).path(), joinTokens);
  }

  public void follow(LaneTree lanes) {
    team = teamIn(lanes);
    purse.follow(lanes.lineage(lane));
  }

  /** Keeps the meter in step with a change of a claim. */
  public void follow(@Nullable Claim before, @Nullable Claim after, Shape shape, Loop loop) {
    owedMs += (after == null ? 0 : after.owedMs()) - (before == null ? 0 : before.owedMs());
    boolean same =
        before != null
            && after != null
            && before.number() == after.number()
            && before.holdsSlots() == after.holdsSlots();
    if (before != null && before.holdsSlots() && !same) {
      meter.close(before.number());
    }
    if (after == null || !after.holdsSlots()) {
      return;
    }
    if (same) {
      meter.toppedUp(after.number(), after.allowanceMs());
    } else {
      meter.open(
          new Run(
              after.task(),
              after.number(),
              requireNonNull(after.worker()),
              after.slots(),
              shape,
              loop.nowMs()),
          after.allowanceMs(),
          loop.wallMs() - after.grantedAtMs());
    }
    if (after.stopping()) {
      var _ = meter.writeOff(after.number(), 0);
    }
  }

  /** Learns what it can from an outcome, before the claim is closed. */
  public void ended(TaskQueue queue, Claim claim, Outcome outcome, long nowMs) {
    PeerId worker = requireNonNull(claim.worker());
    if (outcome.kind() == Outcome.Kind.GIVEN_BACK) {
      meter.givenBack(claim.number());
      if (claim.gang() == null) {
        refusals.add(new Refusal(worker, shapeOf(queue), outcome.obstacle()));
      }
      if (outcome.cause() == Outcome.Cause.FAILS_HERE) {
        queue.failingPeers().warned(worker, nowMs);
      }
      return;
    }
    meter.ended(outcome);
    if (claim.gang() != null) {
      return;
    }
    boolean failed = outcome.kind() == Outcome.Kind.RAN && outcome.ending() == Task.State.FAILED;
    if (failed && claim.failures() > 0) {
      queue.failingPeers().failedAgain(nowMs);
    } else if (failed) {
      queue.failingPeers().failed(worker, nowMs);
    } else if (outcome.ending() == Task.State.SUCCEEDED && queue.failing != null) {
      queue.failing.succeeded(worker, nowMs);
      failing.remove(worker);
    }
    if (queue.failing != null) {
      blame(queue.failing.standingOut(), queue.key().job(), nowMs);
    }
  }

  private void blame(List<PeerId> suspects, String job, long nowMs) {
    failing.values().removeIf(each -> each.job().equals(job) && !suspects.contains(each.worker()));
    for (PeerId suspect : suspects) {
      if (failing.size() < MAX_FAILING_SHOWN) {
        failing.putIfAbsent(suspect, new Failing(suspect, job, nowMs));
      }
    }
  }

  public ShardRecord.LanePartRow row() {
    return new ShardRecord.LanePartRow(
        lane,
        0,
        (long) dueMs,
        0,
        serial,
        meter.evictions().totalMs(),
        meter.evictions().wastedMs());
  }

  private Assignment.Team teamIn(LaneTree lanes) {
    return new Assignment.Team(
        lane,
        lanes.get(lane).serial(),
        lanes.get(lane).identity(),
        lanes.accountOf(lane),
        lanes.timeLimitMsOf(lane),
        lanes.slowable(lane));
  }
}
