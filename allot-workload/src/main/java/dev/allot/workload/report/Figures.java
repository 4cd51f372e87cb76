package dev.allot.workload.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * The figures that the pool and the ideal scheduler share. One is null if the load gives no ground
 * for it: no task is watched, say, or no lane is backlogged.
 *
 * @param backloggedLanes how many lanes the share errors cover
 */
public record Figures(
    @Nullable Double startWaitP50Ms,
    @Nullable Double startWaitP99Ms,
    @Nullable Double startWaitMaxMs,
    @Nullable LaneWait worstLaneWait,
    int watchedTasks,
    @Nullable Double worstShareError,
    @JsonProperty("worst_share_error_20") @Nullable Double worstShareError20,
    @Nullable Double worstShareErrorAtFinish,
    int backloggedLanes,
    double utilisation,
    @Nullable Double timeToShareS,
    @Nullable Double timeToShareP50S) {

  /** The lane whose 99th percentile is the highest. */
  public record LaneWait(String lane, double startWaitP50Ms, double startWaitP99Ms) {}
}
