package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the tasks were charged that finished in a period of whole days, in UTC.
 *
 * @param rows the dearest first
 * @param unreachableShards shards whose part is left out, as they did not answer
 */
public record Charges(long fromMs, long toMs, List<Row> rows, List<Integer> unreachableShards) {
  /** What each row adds up. Rows by job or by submitter are also for one lane each. */
  public enum By {
    LANE,
    JOB,
    SUBMITTER
  }

  /**
   * One sum.
   *
   * @param job null unless by job; empty for tasks of no job, and jobs too small to be kept apart
   * @param submitter null unless by submitter; empty for tasks from before that was recorded
   * @param chargedMs slot-milliseconds
   */
  public record Row(
      String lane,
      @Nullable String job,
      @Nullable String submitter,
      long tasks,
      long chargedMs,
      long cpuMs) {}
}
