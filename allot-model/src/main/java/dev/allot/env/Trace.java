package dev.allot.env;

import dev.allot.spec.TaskSpec;

/** What a peer reports about itself. Nothing in the protocol depends on it. */
public interface Trace {
  /** A rare event that an operator should know of. */
  void log(String event);

  /** A defect that the peer has confined, and can outlive. Wherever it is tested, it must not. */
  default void bug(String event, RuntimeException failure) {
    throw failure;
  }

  /** The worker's own record of a start, from which benchmarks take their figures. */
  void runStarted(PeerId peer, TaskSpec task, Runner.Launch launch);

  /**
   * The part of its slots that the run is given has changed, to between 0 and 1. Others are slowed
   * before the start that needs their slots.
   */
  void runSpeed(PeerId peer, String taskId, int attempt, double speed);

  /** The run was really paused. It is given nothing until it resumes, at its latest speed. */
  void runSuspended(PeerId peer, String taskId, int attempt);

  /** A suspended run goes on. One that is killed while suspended just ends. */
  void runResumed(PeerId peer, String taskId, int attempt);

  /** The run ended, by itself or because it was killed. */
  void runEnded(PeerId peer, String taskId, int attempt, boolean killed);

  /** An internal fact, as an immutable record, for checkers that watch every step. */
  default void observe(PeerId peer, Record fact) {}
}
