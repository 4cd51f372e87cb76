package dev.allot.workload.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.allot.api.Json;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run. docs/workloads.md defines each figure.
 *
 * @param unaccepted tasks that the pool never acknowledged, however often they were sent
 * @param clockUncertaintyMs how far a run record may be off the load's clock; null on one clock
 * @param notes what a reader must know to weigh the figures
 */
public record Report(
    long seed,
    int peers,
    double windowS,
    @JsonUnwrapped Figures figures,
    @Nullable WithRunsLostLater withRunsLostLater,
    IdleSlotSeconds idleSlotSeconds,
    @JsonUnwrapped Windows windows,
    @JsonUnwrapped Suspension suspension,
    double tasksPerS,
    @Nullable Double acceptP99Ms,
    @Nullable Double acceptMaxMs,
    @Nullable Double cpuMsPerTask,
    @Nullable Memory peerRssMb,
    long accepted,
    long unaccepted,
    long results,
    long cancelled,
    long lost,
    long duplicateResults,
    long doubleCharges,
    RepeatRuns repeatRuns,
    double longestStallS,
    @JsonUnwrapped Recovery recovery,
    @Nullable Double clockUncertaintyMs,
    List<Violation> violations,
    List<String> notes,
    Figures ideal,
    List<LaneShare> lanes,
    List<Burst> jobs,
    FaultWaits faultWaits) {

  /** The slot-time of the window that idled while work waited or was slowed, by its reason. */
  public record IdleSlotSeconds(
      double handOver,
      double gathering,
      double memoryPause,
      double debtor,
      double noSuspend,
      double fullCpu,
      double sickPeer,
      double unexplained) {}

  /** How many ten-minute windows were judged, and the worst reading in any of them. */
  public record Windows(
      int judgedWindows, @Nullable Closest closest, List<WorstWindow> worstWindows) {}

  /**
   * The judged window in which a lane was furthest from its due. Slots are means.
   *
   * @param unexcusedError how far, beyond all that is excused, as a part of the due
   * @param leastPartOfDue in any window in which it was backlogged, with no excuse
   */
  public record WorstWindow(
      String lane,
      double fromS,
      double dueSlots,
      double servedSlots,
      double unexcusedError,
      @Nullable Double leastPartOfDue) {}

  /** A share error or a part that idled, over what is allowed. Above 1 it is a violation. */
  public record Closest(double ofLimit, String what) {}

  /** A burst of tasks, with the time until its last result, or null if the run ended first. */
  public record Burst(String lane, double atS, @Nullable Double finishS) {}

  /** The window's figures, counting as service the runs that a fault after it threw away. */
  public record WithRunsLostLater(
      long runs,
      @Nullable Double worstShareError,
      @JsonProperty("worst_share_error_20") @Nullable Double worstShareError20,
      double utilisation) {}

  /**
   * What slowing and suspension did to the tasks that ran in the window.
   *
   * @param slowedTasks the fraction whose speed was ever under 1
   * @param suspendedTasks the fraction that were ever really paused
   */
  public record Suspension(
      double slowedTasks, double suspendedTasks, long suspensions, double longestPauseS) {}

  /** Resident memory of the peers. */
  public record Memory(double median, double max) {}

  /** Starts beyond a task's first, by what became of the run before, or of its peer. */
  public record RepeatRuns(
      long total, long crashed, long removed, long left, long evicted, long noCause) {}

  /**
   * The peers that membership removed, and the longest that their holdings took to come back.
   *
   * @param removedWithoutFault those that no fault of the workload touched
   * @param holdingsBackS counted from the crash or pause
   */
  public record Recovery(
      int removedPeers,
      int removedWithoutFault,
      @Nullable Double holdingsBackS,
      @Nullable Double holdingsBackFromRemovalS) {}

  /** Every key is always there, with null for a figure that does not apply. */
  public String toJson() {
    try {
      return Json.builder()
          .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.ALWAYS, null))
          .build()
          .writerWithDefaultPrettyPrinter()
          .writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
