package dev.allot.shard;

import dev.allot.fair.Transit;
import dev.allot.ledger.Purse;
import java.util.Collection;

/** One lane on one shard: its queues, its allowance, and the meter of its running tasks. */
public final class Holder {
  private final int lane;
  private final Purse purse;
  private final LaneQueues queues = new LaneQueues();
  final StartWaits waits = new StartWaits();
  private final Transit transit = new Transit();

  /** Slots of claims that are with workers. */
  long runningSlots;

  /** What each running slot has been topped up with, since the holder began. */
  long meterMs;

  double dueMs;

  /** Of the running slots, those at suspected workers, and the sum of their meters at the grant. */
  private long doubtfulSlots;

  private long doubtfulMeterMs;
  private boolean doubtsChanged;

  Holder(int lane, Purse purse) {
    this.lane = lane;
    this.purse = purse;
  }

  public int lane() {
    return lane;
  }

  public Purse purse() {
    return purse;
  }

  public Transit transit() {
    return transit;
  }

  public LaneQueues waiting() {
    return queues;
  }

  public Collection<TaskQueue> queues() {
    return queues.all();
  }

  public long runningSlots() {
    return runningSlots;
  }

  public long waitingTasks() {
    return queues.waitingTasks();
  }

  public long waitingSlots() {
    return queues.waitingSlots();
  }

  /**
   * Running slots that will probably end in a result. A suspect's will not, so they are no service.
   */
  public long servingSlots() {
    return runningSlots - doubtfulSlots;
  }

  /** Slot-time charged, plus that metered for the serving slots. */
  public long serviceMs() {
    long meteredMs = purse.escrowMs() - runningSlots * Purse.DEPOSIT_MS;
    return purse.spentMs() + meteredMs - (doubtfulSlots * meterMs - doubtfulMeterMs);
  }

  /** Counts a claim at a suspected worker in, or with negative slots out. */
  void doubt(Claim claim, long slots) {
    doubtsChanged = true;
    doubtfulSlots += slots;
    doubtfulMeterMs += slots * claim.meterMs();
  }

  /** A change of doubt moves minutes of past service at once, which says nothing of the pace. */
  public void advanceTransit(long elapsedMs, long newServiceMs) {
    long usualMs = Math.round(transit.servedSlots() * elapsedMs);
    transit.advance(elapsedMs, runningSlots, doubtsChanged ? usualMs : newServiceMs);
    doubtsChanged = false;
  }

  /** Keeps count of this holder's part of the lane's share, for usage reports. */
  public void accrueDue(double ms) {
    dueMs += ms;
  }

  /** What a claim that is with a worker has in escrow. */
  long escrowOf(Claim claim, int slots) {
    return slots * (Purse.DEPOSIT_MS + meterMs - claim.meterMs());
  }

  ShardRecord.HolderRow row() {
    return new ShardRecord.HolderRow(lane, meterMs, (long) dueMs);
  }
}
