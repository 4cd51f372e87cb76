package dev.allot.workload.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start waits of watched tasks, before and after faults. Each counts from the task's first try.
 *
 * @param healthy from the warm-up to the first fault
 * @param faulty from the first fault to the end of the load
 * @param ownerMoves null on real peers
 */
public record FaultWaits(
    @Nullable Waits healthy,
    @Nullable Waits faulty,
    List<AfterFault> afterFaults,
    Apart ordersInDoubt,
    Apart shardLost,
    @Nullable Integer ownerMoves) {
  /** The percentiles are those of the lane with the worst 99th. The longest is of any lane. */
  public record Waits(int tasks, String worstLane, double p50Ms, double p99Ms, double longestMs) {}

  /**
   * The tasks that waited at any time in the five seconds after a fault struck.
   *
   * @param lastStartThereS how long after it a peer that it still held last started any task
   */
  public record AfterFault(
      double atS, String fault, @Nullable Waits waits, double lastStartThereS) {}

  /** Tasks that must wait whatever the pool does. They are in none of the other figures here. */
  public record Apart(int tasks, @Nullable Double longestMs) {}
}
