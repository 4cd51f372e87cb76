package dev.allot.env;

import java.util.Locale;

/** Which scheduler a peer runs. All the peers of a pool must run the same one. */
public enum SchedulerKind {
  /** Each of a lane's shards decides for itself, by gossip. */
  CLASSIC,

  /**
   * One peer decides for each lane. It is off until it has won on every workload, so turn it on
   * only for trials. {@code journal/one-decider.md} says what it gains and what it lacks.
   */
  DECIDER;

  /** The system property that chooses one for a trial. */
  public static final String PROPERTY = "allot.scheduler";

  public static SchedulerKind chosen() {
    return valueOf(System.getProperty(PROPERTY, DECIDER.name()).toUpperCase(Locale.ROOT));
  }
}
