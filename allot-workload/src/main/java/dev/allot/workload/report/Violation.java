package dev.allot.workload.report;

import java.util.List;

/**
 * A broken promise.
 *
 * @param count how often it was broken in this way
 * @param records the first few cases
 */
public record Violation(Promise promise, String what, long count, List<String> records) {
  /** The five promises, the limits of a peer, and that a run gets far enough to check them. */
  public enum Promise {
    CONSERVATION,
    DURABILITY,
    ONE_RESULT,
    FAIRNESS,
    RECOVERY,
    CAPACITY,
    PROGRESS
  }
}
